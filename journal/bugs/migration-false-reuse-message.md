# `cut-over` reported a reuse after it had compared all keys

- **Found by** an independent tester (a model). From TiKV it printed `reused a compare of the source as it was -1s ago`.
- **Cause.** The fallback changed a copy of the options.
- **Fix.** It changes the caller's.
- **Test.** `TestCutOverThatComparesAllKeysReportsNoReuse`.
