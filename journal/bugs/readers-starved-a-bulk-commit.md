# Readers starved a commit of 128 keys, and then rolled it back

- **Found by** an independent tester (a model), on FoundationDB. Beside two large transactions and four readers of one of its rows, 11 of 16 transactions of 200 rows failed with `TxnLockNotFound`. A pessimistic one had not committed after 187 attempts. 0.5.0 has the bug too.
- **Cause.** The commit waited about 100 ms for the bulk window, without latches. A reader's status check overtook it and pushed `min_commit_ts` above its `commit_ts`, and client-go's retry waited again. No attempt was long enough to count as [a delay](../delayed-transactions.md).
- **Fix.** The retry of a bulk commit that got `commit_ts_expired` does not wait for the window. Only the batch of the primary key can get that error.
- **Rejected.** Exempting that batch from its first attempt on: a commit request does not name the primary key. Taking latches before the window would block the readers behind bulk work. Counting the attempts as a delay would only turn the rollback into a hang.
- **Cost.** Such a transaction needs a second attempt, and commits one batch outside the window. The table has 8 KiB.
- **Test.** `TestReadersOvertakeBulkCommitOfPrimaryKeyOnlyOnce`.

## The same through a full log

- **Found by** another independent tester (a model), with `--commit-log-mib 1` and 20 ms of store latency. Commits wait for log space before their latches, so status checks overtook each attempt, and 12 to 38 of about 700 transactions were rolled back. 0.5.0 has it too.
- **Fix.** `commit_ts_expired` now counts as a refusal, so the attempts add up to a delay, whichever queue they wait in. The hang that was expected above did not occur here: in two runs every transaction committed, within 4.1 s, while the previous commit lost transactions beside them.
- **Cost.** A client that crashes after that error keeps its locks longer, as after any refusal. A commit that is overtaken again and again holds the expiry watermark back, within its usual bound.
- **Remains.** Writes that wait for log space are released together and in no order, so the log reached six times its size.
- **Test.** `TestCommitThatReadersKeepPushingDoesNotExpire`.
