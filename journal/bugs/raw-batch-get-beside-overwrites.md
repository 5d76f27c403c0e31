# RawBatchGet of long values starved beside overwrites

**Found by** an independent tester (a model): 500 values of 40 KB had no answer after 149 s beside 200 overwrites a second.

**Cause.** A raw overwrite removes the old chunks, so one overwrite between the read of the heads and that of the chunks repeated the whole command. Only raw scans ever excluded writes.

**Fix.** Every raw read runs once on the undo log's snapshot. If a value is missing, it runs again while the region's raw writes wait. Raw scans of short values no longer block writes.

**Test.** `TestRawBatchGetOfLongValuesFinishesBesideOverwrites`.
