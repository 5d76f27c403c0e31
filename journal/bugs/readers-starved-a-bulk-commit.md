# Readers starved a commit of 128 keys, and then rolled it back

- **Found by** an independent tester (a model), on FoundationDB. Beside two large transactions and four readers of one of its rows, 11 of 16 transactions of 200 rows failed with `TxnLockNotFound`. A pessimistic one had not committed after 187 attempts. 0.5.0 has the bug too.
- **Cause.** The commit waited about 100 ms for the bulk window, without latches. A reader's status check overtook it and pushed `min_commit_ts` above its `commit_ts`, and client-go's retry waited again. No attempt was long enough to count as [a delay](../delayed-transactions.md).
- **Fix.** The retry of a bulk commit that got `commit_ts_expired` does not wait for the window. Only the batch of the primary key can get that error.
- **Rejected.** Exempting that batch from its first attempt on: a commit request does not name the primary key. Taking latches before the window would block the readers behind bulk work. Counting the attempts as a delay would only turn the rollback into a hang.
- **Cost.** Such a transaction needs a second attempt, and commits one batch outside the window. The table has 8 KiB.
- **Test.** `TestReadersOvertakeBulkCommitOfPrimaryKeyOnlyOnce`.

## The same through a full log

- **Found by** another independent tester (a model), with `--commit-log-mib 1` and 20 ms of store latency. Commits wait for log space before their latches, so status checks overtook each attempt, and 12 to 38 of about 700 transactions were rolled back. 0.5.0 has it too.
- **Failed attempt.** Counting `commit_ts_expired` as a refusal made every transaction commit within 4.1 s, in two runs. But one such answer then protects a transaction until the watermark has advanced, and beside store faults status checks of `TestGeneratedTraces` passed their 30 s timeout in 5 of 5 runs, against 0 of 5. It was reverted, and those variants then passed 96 of 96 runs. The protection should have ended after at most 17 s, so the rest of that wait is unexplained.
- **Not tried.** Keeping the series of attempts without protecting it before it has lasted 1.2 s. Releasing the writes that wait for log space in order and by size: they are released together, and the log reached six times its size.
- **Test.** `TestCommitThatReadersKeepPushingDoesNotExpire` is an expected failure. One run with the default log size did not fill it.
