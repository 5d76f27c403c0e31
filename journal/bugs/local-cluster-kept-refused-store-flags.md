# `kvbridge cluster` kept the store flags of a failed start

- **Found by** an independent tester (a model), by reading. After a first start with a refused `--key-prefix`, the directory refused the corrected one. A mistyped `--fdb-cluster-file` excluded the stand-in store, and `--storage-nodes` could not be lowered again.
- **Cause.** [The earlier fix](local-cluster-kept-refused-settings.md) still wrote these settings before any node had started.
- **Fix.** Only the base port is written first. The store and its prefix follow when placement is ready, before any adapter can write a row. A storage node counts once it has a data directory.
- **Test.** `TestFailedStartStoresNoStoreFlags`.
