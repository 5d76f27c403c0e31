# A generated trace rarely mismatches under store faults (open)

- **Found by** `TestGeneratedTraces/store_faults_small_limits/seed=901`, in the trace of seed 917.
- **Symptom.** A fair lock waiter got `PessimisticLockRolledBack` where the model granted the lock. The trace rolls that transaction back on that key three steps after the request.
- **Rate.** The subtest failed in 1 of 142 repetitions, 48 at a time.
- **Open.** It is unknown whether the adapter or the replayer's order of events is wrong.
