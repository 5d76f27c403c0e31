# `restore-range` passed beside a range deletion

**Found by** an independent tester (a model), by reading, before a release had it.

**Cause.** The command asked for range changes only at its start. A deletion or an ingest during its run changes the old snapshot and the current one alike, so the final comparison passed without the rows.

**Fix.** It asks again after that comparison.

**Test.** `TestRestoreRangeReportsARangeDeletionDuringItsRun`.
