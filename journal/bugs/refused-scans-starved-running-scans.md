# Retries of refused scans starved the running scans

- **Found by** an independent tester (a model), on FoundationDB, before the release.
- **Symptom.** One count of 24 MB in rows of 8 KB took 0.2 s. With 200 clients, an adapter with two cores finished only 20 to 44 in 40 s. With 1,000 it finished 14 to 17, and 45 to 58 without [the wait for the reply budget](wide-row-scans-exhausted-backoff.md).
- **Cause.** An attempt reads a page of heads before it is refused. Each waiting task made up to 20 attempts in 6 s, and they competed with the running scans for CPU and store reads.
- **Fix.** The waiting tasks of an adapter share 16 retries a second for each core. 133 to 141 counts then finished, and 154 with 1,000 clients.
- **Failed attempt.** Skipping retries while a pool is over its limit gave 61 counts, and 13 with 1,000 clients.
- **Cost.** A shorter query that is refused waits as long as the large ones. Beside 200 of them, counts of 1.6 MB took up to 12 s. [Successful retries are exempt](retry-limit-delayed-query-bursts.md) from the limit.
- **Test.** `TestWaitingTasksShareALimitOnRetries`. `TestShorterQueryIsNotOvertakenByLaterWideScans` is an expected failure: the budget has no queue, so a new scan takes a released share before a waiting query retries.
