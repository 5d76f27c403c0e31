# `identity reset` misjudged some copies

- **Found by** an independent tester (a model). After a refused reset, nodes served an aborted restore in place (58,273 of 200,000 rows). The reset passed an aborted restore of a part of the prefix, and one with `--inconsistent-snapshot-only`. It advised deleting a complete previous primary that was unlocked within 5 s of a switch.
- **Cause.** The refusal was not stored. The check covered only the format key and the restore's state. A switch's reverse replication copies nothing, but also lacks a stop version at first.
- **Fix.** The refusal blocks nodes and later resets until the data is deleted or `--assume-complete` is passed. The check covers the whole prefix, that option, and the replication's map of copied ranges.
- **Later.** See [a reused tag](reused-restore-tag.md) and [an outdated record](accepted-abort-record.md).
- **Tests.** `TestRefusalOfAnAbortedRestoreInPlaceBlocksNodesAndOutlastsTheRecord`, `TestAbortedRestoreOfAPartOfThePrefixIsFound`, `TestRestoreOfAnInconsistentSnapshotIsIncomplete`, `TestReverseReplicationOfASwitchNeedsNoFirstCopy`. Expected failures: `TestAbortedRestoreIsFoundAfterItsTagIsReused`, `TestCompleteRestoreSupersedesAnAbortedReplication`.

This inference and its tests were deleted: [a restore now needs proof of success](../restore-needs-proof.md).
