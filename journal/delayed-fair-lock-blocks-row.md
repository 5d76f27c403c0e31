# A delayed fair lock request blocks a row (open)

- **Found by** an independent tester (a model), with requests that arrived up to 3 s after their transport had failed. TiKV v8.5 behaves the same.
- **Symptom.** One client's transactions waited over three minutes for a row, despite a lock wait timeout of 4 s. The wait ended when `kvbridge locks` checked the holder's status.
- **Cause.** A fair lock request for a primary key arrives after its retry has committed, and locks the key again. A status check would remove that lock. But client-go sends none for a transaction whose outcome it has cached, and no rollback for a primary key. Any client without that cache entry removes the lock.
- **Not built.** Refusing the request if the key has its transaction's commit. That differs from TiKV, and each fair lock of a hot row would search all records since its `start_ts`.
- **Test.** `TestDelayedFairLockOfCommittedTransactionBlocksNoWaiter`, an expected failure.
