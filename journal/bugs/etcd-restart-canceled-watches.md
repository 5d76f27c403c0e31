# A restart of the embedded etcd ended watches for good

- **Found by** an independent tester (a model): in 11 of 200 restarts a watch got `Canceled`, which etcd's client does not retry, and campaigns failed.
- **Cause.** The in-memory connection could be closed before its reader saw the server's end, and the proxy passed that status on.
- **Fix.** `Canceled` becomes `Unavailable` unless the caller has canceled. The text is not the one after which clients repeat a write.
- **Test.** `TestForwardedWatchEndsWithARetryableError`.
