# Reads of a dead shard blocked large reads of healthy ones

- **Found by** reading the [read budget](old-snapshot-scans-and-the-lease.md).
- **Cause.** Each such read held its part of a shared pool for the 10 s store timeout, and its retries queued in the same pool.
- **Fix.** A large part leaves the shared pools after 2 s and is repeated in a pool for stalled regions, which its region then uses until 12 s after its last timeout.
- **Failed attempt.** With a queue at that pool, the waiting batch gets exhausted the reply budget instead. A read that has no results yet is therefore refused if the pool is full.
- **Cost.** Up to 64 MiB more in flight. Others can still wait for the first 2 s of each stalled region.
- **Test.** `TestDeadShardBlocksNoLargeReadOfAnotherRegion`.
