# A row at the entry limit stopped a migration

- **Found by** an independent tester (a model), with [a related bug](migration-long-primary-key.md).
- **Symptom.** `copy` failed with "exceeds the entry limit" on a row that the source had accepted under the same limit.
- **Cause.** The row's lock on the target held its own key as the primary key. The source had used a shorter one, or a one-phase commit.
- **Fix.** After that error the writer repeats the transaction with a lock on the key `\x00` as its primary. It prewrites each key alone, without `txn_size` and `min_commit_ts`. The entry is then smaller than that of a one-phase commit, and the commit fence still applies.
- **Cost.** Such a row is sent twice, one row at a time, and leaves a Lock record on `\x00` until garbage collection. An entry also holds the target's region and peer IDs, so longer IDs can still matter for a row within a few bytes of the limit.
- **Tests.** `TestRowAtTheEntryLimitIsCopied`, `TestLargestRowOfAOnePhaseCommitIsCopied`.
