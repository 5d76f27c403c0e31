# A restore that could not finish kept FoundationDB locked

- **Found by** an independent tester (a model).
- **Symptom.** With a log cut inside a commit, a changed encrypted file or a relative `--encryption-key-file`, the command never ended.
- **Cause.** `fdbrestore` has no failed state: the agents repeat a failing task forever, and a short log causes no error at all.
- **Fix.** Damaged files are refused before the start, and the key's path is made absolute. For every other cause, a restore whose progress has not changed for `--stall-timeout` is aborted, which unlocks FoundationDB, and the agents' last error is printed.
- **Rejected.** Aborting at a recurring error: it misses the short log, and would discard hours of work for a brief outage of a blob store. FoundationDB 8.0's status prints no error either.
- **Cost.** An outage of all agents for 10 minutes now discards the restore.
- **Tests.** `TestRestoreWithoutProgressIsAbortedWithItsCause`, `TestSlowRestoreWithAnEarlierErrorCompletes`; on FoundationDB, `TestRestoreWithoutAnAgentFailsAndUnlocks`.
