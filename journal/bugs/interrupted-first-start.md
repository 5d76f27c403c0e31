# An interrupted first start of `kvbridge cluster` forgot its store flags

- **Found by** an independent tester (a model). After a signal before placement was ready, a start without flags used the stand-in store and the default prefix.
- **Cause.** [An earlier fix](local-cluster-kept-refused-store-flags.md) stored `--fdb-cluster-file` and `--key-prefix` only once placement was ready.
- **Fix.** They are stored first, and can change until then. A start that fails by itself restores the previous values.
- **Cost.** After an interrupted start on FoundationDB, the stand-in store needs a new directory.
- **Test.** `TestInterruptedFirstStartKeepsItsStoreFlags`.
