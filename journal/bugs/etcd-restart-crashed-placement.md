# A restart of the embedded etcd crashed placement

- **Found by** an independent tester (a model): a CA rotation beside reads of resource groups ended in a nil dereference in bbolt.
- **Cause.** etcd's direct in-process client was not awaited, so a read that had passed its quorum check used the closed database.
- **Fix.** The client uses the in-memory gRPC connection, whose server waits for its handlers before etcd stops.
- **Test.** `TestClientDoesNotReadAStoppedServer`.
