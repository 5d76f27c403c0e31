# A delayed fair lock blocked optimistic writes

- **Found by** an independent tester (a model), on FoundationDB.
- **Symptom.** An optimistic transaction retried its prewrite until its deadline, if its client had cached the outcome of the lock's transaction.
- **Cause.** Only lock requests started the [removal of such a lock](delayed-fair-lock-blocks-row.md).
- **Fix.** Blocked prewrites and flushes start it too. The write passed after 3 s.
- **Test.** `TestDelayedFairLockOfCommittedTransactionBlocksNoOptimisticWrite`.
