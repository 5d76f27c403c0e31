# A region change closed a region whose checkpoint could not finish

**Found by** an independent tester (a model): with compressible rows and a link of 1 MB/s to FoundationDB, commits stopped for 9 s in every 23, on c28cc45 too.

**Cause.** The log is compressed and the tables are not, so checkpoints fell behind. A split or move checkpointed the region for 10 s, closed it however much remained, gave up after another 10 s, and was repeated. Wrong guess: a full commit log. It was under half full.

**Fix.** The change is refused before the region closes if the remaining steps would take over 10 s at the rate just observed. A shutdown still closes it.

**Cost.** Such a region is not split or moved until its backlog has shrunk, even if a closed region's checkpoint would have been faster.

**Result.** The periodic stalls are gone. That load is still ten times what the link can checkpoint, so the log reaches [its limit](../../docs/reference/limits.md), now after 35 s instead of 48 s. Writes then wait until the region's checkpoint ends, which outlasted the run's remaining 15 s.

**Test.** `TestRegionWithLongCheckpointBacklogIsNotClosed`; `TestRegionWithShortCheckpointBacklogIsSplit` guards against needless refusals.
