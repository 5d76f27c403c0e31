# Live locks expired after a failover

- **Found by** an independent tester (a model).
- **Symptom.** With one adapter frozen, competitors rolled back 8 of 40 live pessimistic transactions.
- **Cause.** client-go stays on the silent connection for about 13 s, and a lock can have only 10 s left. Rollbacks were deferred only after a lapse of the adapter's own lease or timestamps, and the new owner had none.
- **Fix.** A revocation raises `FailureCount` in the adapter's record. Every adapter that sees it rise defers rollbacks for 20 s, or until 2 s after the failed adapter is back. Deferring only in the moved regions is too little: a small optimistic transaction has a TTL of 3 s and no heartbeat, and its blocked prewrite can be that of a secondary key.
- **Failed attempt.** A fixed 20 s after every failover and start let no lock expire while adapters kept restarting. The differential test found that.
- **Starvation.** A check ignores failovers after it first found the transaction expired. Removing the stale lock of a decided transaction is no longer deferred.
- **Cost.** For up to 20 s after an adapter's failure, no crashed client's transaction is rolled back anywhere. A placement leader of an earlier release does not raise the count.
- **Tests.** `TestLiveTransactionSurvivesFailoverOfAnyAdapter`, `TestCrashedTransactionExpiresDuringRepeatedFailoversAndStalls`. `TestCleanupAfterFailoverWaitsForLiveTransaction` covers `KvCleanup`.
