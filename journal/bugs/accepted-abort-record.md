# `identity reset --assume-complete` was not stored

- **Found by** an independent tester (a model). A later reset of the stopped cluster was refused for the same record of an abort, blocked the nodes, and advised deleting the data.
- **Cause.** The flag only skipped the check.
- **Fix.** A reset stores the ID of each record that it accepts, under `Qa`. That key is written after the aborted run has ended, so that run's data cannot contain it. All runs of an `fdbdr` tag share one ID in FoundationDB, so the run's number and its map of copied ranges are part of the stored one. The error advises deletion only for data that the aborted copy wrote.
- **Cost.** One empty key for each record, which c28cc45 ignores.
- **Gap at the time.** The first reset after a complete copy by another tool or tag still needs the flag. Neither record holds a time or a version of the destination, so they look the same when the complete copy came first and the partial data replaced it.
- **Tests.** `TestAcceptedAbortRecordDoesNotBlockAStoppedCluster`, `TestResetAcceptsOnlyTheAbortRecordsThatExist`, `TestEachRunOfAReplicationTagHasItsOwnID`. Expected failure: `TestCompleteRestoreSupersedesAnAbortedReplication`.

This inference and its tests were deleted: [a restore now needs proof of success](../restore-needs-proof.md).
