# Readers starved a commit of 128 keys, and then rolled it back

- **Found by** an independent tester (a model), on FoundationDB. Beside two large transactions and four readers of one of its rows, 11 of 16 transactions of 200 rows failed with `TxnLockNotFound`. A pessimistic one had not committed after 187 attempts. 0.5.0 has the bug too.
- **Cause.** The commit waited about 100 ms for the bulk window, without latches. A reader's status check overtook it and pushed `min_commit_ts` above its `commit_ts`, and client-go's retry waited again. No attempt was long enough to count as [a delay](../delayed-transactions.md).
- **Fix.** The retry of a bulk commit that got `commit_ts_expired` does not wait for the window. Only the batch of the primary key can get that error.
- **Rejected.** Exempting that batch from its first attempt on: a commit request does not name the primary key. Taking latches before the window would block the readers behind bulk work. Counting the attempts as a delay would only turn the rollback into a hang.
- **Cost.** Such a transaction needs a second attempt, and commits one batch outside the window. The table has 8 KiB.
- **Test.** `TestReadersOvertakeBulkCommitOfPrimaryKeyOnlyOnce`.
