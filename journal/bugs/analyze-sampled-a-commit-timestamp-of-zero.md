# An analyze request sampled a commit timestamp of 0

- **Found by** an independent tester (a model), by comparison with a running TiKV.
- **Symptom.** An analyze request for the commit timestamp column read through a lock in `committed_locks`, and sampled 0. TiKV reports the lock.
- **Cause.** Only DAG requests were searched for that column.
- **Fix.** Analyze requests are searched too.
- **Test.** `TestAnalysisOfCommitTimestampsReportsACommittedLock`.
