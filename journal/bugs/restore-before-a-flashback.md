# A restore to just before a flashback had half a transaction

- **Found by** an independent tester (a model).
- **Symptom.** A transaction had committed only its primary key when a flashback began. `restore --timestamp` and `restore-range` to a time between the two returned one of its two rows.
- **Cause.** A flashback rolls back every lock without asking its primary, as on TiKV. That changes earlier snapshots and releases the safe timestamp, and it left no record.
- **Fix.** Before it rolls back a Put or a Delete, a flashback records a range change, which both commands treat as a deletion. A restore's own flashback writes such records too, so a repeated restore skips the check of coverage that its first run has passed.
- **Rejected.** Treating the flashback's existing record as a deletion: it is written in the second phase, after the safe timestamp has moved, and only in a region with a changed key.
- **Cost.** Those times are refused. A migration compares such a region again.
- **Tests.** `TestFlashbackRecordsItsRollbackOfAPrewriteAsARangeChange`, `TestOnlyTheNodesOfTheRestoreSeeTheLaterCommits`.
