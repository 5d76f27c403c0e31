# A region with overwritten rows was refused every split

**Found by** an independent tester (a model), on FoundationDB with replies delayed by 200 ms and 1,000 raw rows of 4 KB that were overwritten 1,500 times a second.

**Cause.** The [estimate of the remaining checkpoint](region-change-with-a-checkpoint-backlog.md) counted every logged byte, but a checkpoint writes each key once. It was 24 to 28 s for about 5 s of work. Moves, merges and flashbacks use the same estimate.

**Fix.** The estimate counts the overlay's mutations. It has no cost.

**Test.** `TestRegionWhoseRowsAreOverwrittenIsSplit`.
