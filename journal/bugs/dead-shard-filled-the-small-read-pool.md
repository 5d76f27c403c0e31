# Small reads of a dead shard blocked those of other regions

- **Found by** a developer (a model), by reading.
- **Symptom.** In a test with 1,000 readers of a dead shard, a small read of a healthy region waited 6.9 s.
- **Cause.** Only the pools of large reads had a timeout that moved a stalled region's reads to a separate pool.
- **Fix.** The small pool has two halves. The second is used only while the first is full, and has that timeout.
- **Cost.** None while fewer than 4,096 queries are in flight. A new outage can still delay other regions for 2 s.
- **Test.** `TestDeadShardBlocksNoSmallReadOfAnotherRegion`.
