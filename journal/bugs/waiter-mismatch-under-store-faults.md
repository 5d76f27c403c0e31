# A generated trace rarely mismatches under store faults

- **Found by** `TestGeneratedTraces/store_faults_small_limits/seed=901`, in the trace of seed 917.
- **Symptom.** A fair lock waiter got `PessimisticLockRolledBack` where the model granted the lock. The trace rolls that transaction back on that key three steps after the request.
- **Rate.** The subtest failed in 1 of 142 repetitions, 48 at a time.
- **Cause.** The wait outlasted a safe point above its `start_ts`, at which the model collects the rollback. The adapter rightly refused the lock, in other runs with `StartTsBelowSafePoint`. The replayer skips new commands below the safe point, but kept such waiters.
- **Fix.** The replayer lets the waits time out before that safe point, and compares those responses. `TestWaitEndsBeforeSafePointPassesItsRollback` replays a trace of six lines that gives the reported mismatch without it.
