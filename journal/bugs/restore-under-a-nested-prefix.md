# A restore under a nested prefix was accepted

- **Found by** an independent tester (a model). A copy under `kb/copy/` ran, and a range deletion in the cluster under `kb/` erased it.
- **Cause.** The enclosing prefixes were checked only when the format marker was created. A restore brings its own marker.
- **Fix.** Every open checks them.
- **Cost.** One read for each byte of the prefix at a start. A cluster that already runs under a nested prefix must be restored under another.
- **Test.** `TestRestoredDataUnderANestedPrefixIsRefused`.
