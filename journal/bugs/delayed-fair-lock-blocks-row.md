# A delayed fair lock request blocked a row

- **Found by** an independent tester (a model), with requests that arrived up to 3 s after their transport had failed. TiKV v8.5 behaves the same.
- **Symptom.** One client's transactions waited over three minutes for a row, despite a lock wait timeout of 4 s. The wait ended when `kvbridge locks` checked the holder's status.
- **Cause.** A fair lock request for a primary key arrives after its retry has committed, and locks the key again. A status check would remove that lock. But client-go sends none for a transaction whose outcome it has cached, and no rollback for a primary key. Any client without that cache entry removes the lock.
- **Failed attempt.** A 3 s timer started the check. Answers then depended on the machine's speed, so the comparison with the model disabled the timer and [`replay` repeated sections](replay-and-removed-stale-lock.md). A request long after the delayed one still failed four times.
- **Fix.** The adapter runs the status check itself once the wait timeouts of one request's attempts add up to 4 s, where an attempt counts as at least 125 ms. It also runs it if the lock has expired and is a minute old at the request's `start_ts`. A lock request then runs again. No clock is read. The check has no timestamp, so it removes only the lock of a transaction that has ended.
- **Not built.** Refusing the request if the key has its transaction's commit: each fair lock of a hot row would search all records since its `start_ts`. Checking at the first blocked request would change TiKV's answer to clients that do resolve the lock.
- **Remaining difference.** TiKV fails these same requests without end, so no fix gives TiKV's answers to them. In the generated sections of seeds 1 to 2,499, such a lock fails one request at most 6 times at once; a check takes 32.
- **Cost.** Such a client still waits about 4 s. A long holder gets one more status check for each waiter every 4 s.
- **Tests.** `TestDelayedFairLockOfCommittedTransactionBlocksNoWaiter`, `TestRemovalOfRecentStaleLockDependsOnlyOnRequests`, `TestRepeatedLockRequestsRemoveNoUnexpiredLock`.
- **Later.** The check [also removes an expired lock](../delayed-lock-requests.md), which a former primary key needs.
