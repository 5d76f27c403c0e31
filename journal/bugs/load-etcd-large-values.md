# `load-etcd` could not load a value above 2 MiB

- **Found by** an independent tester (a model). It stopped at a saved value of 3 MB.
- **Cause.** The client's default send limit. A transaction is also larger than the `Put` that wrote the value.
- **Fix.** A higher limit. A pair that fits in no transaction is read and then put.
- **Cost.** For such a pair, a client that creates the key between the two requests is overwritten.
- **Test.** `TestEtcdBackupLoadsValuesAtTheRequestLimit`.
