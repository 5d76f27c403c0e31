# A stalled bulk prewrite let its transaction expire

- **Found by** an independent tester (a model), on FoundationDB. A region waited 25 s for lock witnesses, and a reader rolled back a transaction with 200 keys there. One with 100 keys committed.
- **Cause.** Bulk work did not stop the expiry watermark, although such a transaction has a TTL of 3 s and no heartbeats.
- **Fix.** [Delayed transactions do not expire](../delayed-transactions.md). The transaction commits, also if its primary key's adapter runs 0.5.0. The limit of 45 s on a stall of some writes is gone.
- **Tests.** `TestDelayOnAnotherAdapterExpiresOnlyCrashedTransactions`, `TestDelayOfLiveTransactionHasNoLimit`, `TestDelayOutlastsItsAdapter`, `TestBlockedPrewriteInheritsDelays`.
