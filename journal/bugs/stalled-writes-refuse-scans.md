# After a store pause, a large commit caused the refusal of its region's scans

- **Found by** an independent tester (a model), beside `migrate follow` on FoundationDB.
- **Symptom.** FoundationDB was paused for 2.5 s during a commit of 600,000 rows. A later scan of three unlocked rows in that region took 10.6 s, and on a busy machine that recurred without a pause. On c28cc45 the later scans took at most 1.6 s.
- **Cause.** The [pool for stalled regions](dead-shard-fills-read-pools.md) served reads and write commands. The prewrites queued for it, and a new read is refused while it has a waiter. That lasted until the region left the pool, 12 s after its last timeout.
- **Fix.** The write commands of stalled regions have their own pool. In the same run, no scan after the pause took over 1 s.
- **Cost.** Up to 64 MiB more in flight.
- **Test.** `TestStalledWritesCauseNoRefusalOfReadsInTheirRegion`.
