# An old comparison outranked a later difference

Found by an independent tester (a model).

**Symptom.** `cut-over --reuse-compare` passed after `compare` had reported a difference, because a slow comparison or `compare --at-sync-point` passed afterwards.

**Cause.** Results were ordered by their end, not by their snapshots.

**Fix.** A difference or a repair stores a timestamp of each cluster, and a comparison of an earlier snapshot is not recorded. A difference dates from the moment of its report, because a range deletion changes old snapshots too.

**Test.** `TestPassedComparisonDoesNotOutrankALaterDifferenceOrRepair`.
