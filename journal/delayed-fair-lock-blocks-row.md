# A delayed fair lock request blocked a row

- **Found by** an independent tester (a model), with requests that arrived up to 3 s after their transport had failed. TiKV v8.5 behaves the same.
- **Symptom.** One client's transactions waited over three minutes for a row, despite a lock wait timeout of 4 s. The wait ended when `kvbridge locks` checked the holder's status.
- **Cause.** A fair lock request for a primary key arrives after its retry has committed, and locks the key again. A status check would remove that lock. But client-go sends none for a transaction whose outcome it has cached, and no rollback for a primary key. Any client without that cache entry removes the lock.
- **Fix.** If a pessimistic primary lock still fails lock requests after 3 s, the adapter runs the status check itself. It passes no timestamp, so the check removes only the lock of a transaction that has ended.
- **Not built.** Refusing the request if the key has its transaction's commit: each fair lock of a hot row would search all records since its `start_ts`. Checking at the first blocked request would change TiKV's answer to clients that do resolve the lock.
- **Cost.** Such a client still waits about 4 s. A long holder gets one more status check every 3 s.
- **Tests.** `TestDelayedFairLockOfCommittedTransactionBlocksNoWaiter`, `TestRepeatedLockRequestsRemoveNoUndecidedLock`.
