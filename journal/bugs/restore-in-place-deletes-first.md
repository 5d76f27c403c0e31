# A restore in place deleted the data, and then failed

- **Found by** an independent tester (a model).
- **Symptom.** After the manual's `clearrange`, a restore from a running backup failed with "the backup has no cluster".
- **Cause.** The operator deleted first, the backup recorded that, and `restore` took the newest version.
- **Fix.** `restore --replace` deletes only after it has verified the backup, seen no renewal for the longest lease, and seen an agent read the backup in a restore of an empty range. One transaction deletes the data and stores the restore's record. Any restore takes the last version at which the prefix held a whole cluster, and `--version` selects another.
- **Also.** After a deletion by hand, a running node could answer from the earlier state for one lease. `--replace` waits that lease out first, and its deletion conflicts with every commit in flight.
- **Remains.** After a rollback of FoundationDB's disks, a request that was frozen after its check can arrive in the 5 s in which the store accepts its version again. Closing that needs a commit that is conditional on a value; FoundationDB's conflicts compare only versions, which such a store reuses. A read before each commit would leave the same window after that read.
- **Rejected.** Restoring beside the present data and swapping: FoundationDB cannot rename a prefix.
- **Cost.** At least 5 s more. The check of the restored data necessarily follows the deletion.
- **Tests.** `TestReplaceDeletesNothingUnlessTheRestoreCanRun`, `TestReplaceCanBeRepeatedAfterEveryCommit`, `TestBackupThatHasRecordedADeletionYieldsTheStateBeforeIt`; on FoundationDB, `TestRestoreInPlaceBesideARunningBackup` and `TestRestoreInPlaceUnderFrozenNodes`.
