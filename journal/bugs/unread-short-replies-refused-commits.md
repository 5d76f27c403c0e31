# Unread short replies caused the refusal of commits

- **Found by** an independent tester (a model), by reading, before the release.
- **Symptom.** On a connection at its share of unread replies up to 1 KiB, a unary `KvCommit` or `KvTxnHeartBeat` got `ResourceExhausted`.
- **Cause.** The check preceded every unary RPC.
- **Fix.** These two are served until the pool holds twice its size. Then they wait, as streams do, until the connection reads.
- **Cost.** Up to 64 MiB more.
- **Test.** `TestConnectionWithUnreadShortRepliesIsPausedUntilItReads`.
