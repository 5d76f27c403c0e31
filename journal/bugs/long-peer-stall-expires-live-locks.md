# A stall of over 23 s on another adapter ends a live transaction

- **Found by** an independent tester (a model), in one run on FoundationDB. During a wait of 27 s for lock witnesses, a reader rolled a transaction back, and its commit failed with `TxnLockNotFound`.
- **Cause.** [The delay for another adapter's stall](live-locks-expire-during-witness-wait.md) ends 20 s after the lock's expiry.
- **Failed attempt.** A delay that counted from each status check stalled readers of crashed clients' locks for over 60 s.
- **Fix.** [The expiry watermark](../expiry-watermark.md) covers 45 s.
- **Test.** `TestLiveTransactionSurvivesPeerStallOfHalfAMinute`.
