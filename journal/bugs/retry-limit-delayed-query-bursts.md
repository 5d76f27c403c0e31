# The retry limit delayed a burst of short queries

- **Found by** an independent tester (a model), on FoundationDB, before the release.
- **Symptom.** 2,000 simultaneous counts of 40 rows of 8 KB took 12 to 14 s on two cores that were mostly idle, and 4.1 s on c28cc45.
- **Cause.** [The limit on retries](refused-scans-starved-running-scans.md) also counted those that succeeded, so only 32 waiting tasks ran in a second while the reply budget was free.
- **Fix.** A successful retry passes its permit to a waiting task. The burst then took 3.4 to 3.6 s.
- **Cost.** At most one further refused attempt for each task that succeeds after a wait. Beside 1,000 clients that count 24 MB, two that count 1.6 MB finished 17 to 23 counts in 40 s instead of 29 to 32, and the longest took 25 s instead of 18 s.
- **Test.** `TestSuccessfulRetriesDoNotCountTowardsTheRetryLimit`.
