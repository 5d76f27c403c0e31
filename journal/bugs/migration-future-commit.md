# The change feed missed a commit ahead of placement

Found by an independent tester (a model).

**Symptom.** After a read ahead of placement, a one-phase commit and a split, the target never received the commit.

**Cause.** A subscription's initial scan read the versions at a fresh timestamp. A commit timestamp derived from `max_ts` can be higher.

**Fix.** The scan first waits for the region's writes in progress, and then reads each key's newest version at any timestamp.

**Test.** `TestCommitAheadOfPlacementIsApplied`.
