# Inserts without a store read

**Problem.** `freight` made 2.1 store reads a transaction, and 1.4 of them looked up the head of a key that was about to be inserted. A cache cannot hold keys that nobody has asked for. These reads were 22% of a storage node's CPU, since each probes every level of Pebble, and each is a serial round trip inside a lock's lifetime.

| Option | For | Against | Decision |
|---|---|---|---|
| Cheaper misses in the stand-in | No adapter state | Keeps the round trip, and does nothing for FoundationDB | Not built |
| Cache the gap between two stored keys | Exact, and small for rising row ids | Index entries land in a different gap each time: it would remove 0.55 of the 1.4 reads | Not built |
| One Bloom filter for each region | One probe | Useless until a whole region of up to 256 MiB was read; lost or shared at a split; its size is unknown until the end | Not built |
| Bloom filters over the parts of a region where absent keys are read | Usable after one read; a table's tail costs one page; a split keeps them | A binary search before the probe | Built |

**When to load.** A load reads 256 KiB on each side of an absent key, about 8,000 index entries. That was estimated to cost as much as 64 point reads, so one starts after every 64 reads that found nothing. A filter that is never used then at most doubles the cost of those reads. Reading only forwards would leave a gap before each segment that no later load closes. With [packed rows](packed-rows-reads.md#freight-with-small-caches) the count became 16.

**Why it is safe.** A segment must hold every published head. A write raises the engine's read version and then adds its key, both before the cache. A load registers itself and then takes the read version. So the load either reads the head or is told of it. A region that had another owner starts without segments.

**Result.** 5 million rows, 18,000 a second, alternating with the commit before, three rounds of three 6 s runs with different core assignments:

| | Store reads a transaction | Storage CPU ms, median | Adapter CPU ms, median | p99 ms in the quietest round |
|---|---|---|---|---|
| Without | 2.03 to 2.23 | 0.255 | 0.449 | 51, 47, and 141 at 21,000 a second |
| With | 0.60 to 0.76 | 0.209 | 0.442 | 36, 49, and 64 at 21,000 a second |

The candidate also had the reply budget. The adapter saves less than expected: the probes and the loads cost most of what the reads did. What remains are the 0.45 range reads a transaction and cold keys.
