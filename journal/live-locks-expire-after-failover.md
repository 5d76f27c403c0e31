# Live locks expired after a failover

- **Found by** an independent tester (a model).
- **Symptom.** With one adapter frozen, competitors rolled back 8 of 40 live pessimistic transactions.
- **Cause.** client-go stays on the silent connection for about 13 s, and a lock can have only 10 s left. Rollbacks were deferred only after a lapse of the adapter's own lease or timestamps, and the new owner had none.
- **Fix.** A revocation raises `FailureCount` in the adapter's record. Every adapter that sees it rise defers rollbacks for 20 s. Deferring only in the moved regions is too little: a small optimistic transaction has a TTL of 3 s and no heartbeat, and its blocked prewrite can be that of a secondary key.
- **Starvation.** A check ignores failovers after it first found the transaction expired. Removing the stale lock of a decided transaction is no longer deferred.
- **Cost.** For 20 s after an adapter's failure, no crashed client's transaction is rolled back anywhere. A placement leader of an earlier release does not raise the count.
- **Tests.** `TestLiveTransactionSurvivesFailoverOfAnyAdapter`, `TestCrashedTransactionExpiresDuringRepeatedFailoversAndStalls`.
