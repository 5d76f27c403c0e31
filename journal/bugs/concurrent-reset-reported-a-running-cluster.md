# A concurrent `identity reset` reported a running cluster

- **Found by** an independent tester (a model), on FoundationDB.
- **Symptom.** Of five overlapping resets of a stopped cluster, one completed and four said "a cluster is running on this store".
- **Cause.** A reset deletes the heartbeats, and the waiting ones took any change for a renewal.
- **Fix.** If the binding has changed too, the command reports that another reset has replaced it.
- **Test.** `TestWaitingResetReportsAConcurrentResetAndNoRunningCluster`.
