# A delayed fair lock outlived its commit record

- **Found by** an independent tester (a model), with client-go on FoundationDB. c28cc45 has it too.
- **Symptom.** A transaction only locked its primary key, and [a delayed fair request](delayed-fair-lock-blocks-row.md) locked it again after the commit. The client that had cached the outcome then ran garbage collection. Its next lock request on that row never ended, despite its lock wait timeout.
- **Cause.** That client's collection sends no status check either, so the lock stayed while the commit record was removed. The adapter's own check passed no `current_ts`, and took the transaction for undecided.
- **Fix.** Below the safe point the check passes the current timestamp, and so removes the lock once it has expired, as any other client's check would.
- **Cost.** After an outage, a request that such a lock blocks can wait for [the delay of lock expiry](../../docs/design/commands.md#lock-expiry).
- **Test.** `TestDelayedFairLockExpiresAfterItsCommitRecordIsCollected`.
