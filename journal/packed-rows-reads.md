# Reads of packed rows

**Decision.** A read of packed rows is a function of its queries and of the store at one version. It lies below the overlay, in `format/packed`, and memory only saves it store reads. [Packed rows](packed-rows.md) has the choice of the layout.

## Where the translation lies

| Option | Result |
|---|---|
| In `LoadRows`, `ReadPage` and `ReadPages`, as [the engine's split](engine-split.md) had prepared | Eight more places build queries on the heads: the key filter, `HasRows`, the archive's pointer check, two parts of `check`, the upgrade, the undo log and a benchmark. Each would have had to merge runs. |
| A wrapper of `kv.DB` | The same logic, but it hides the round trips from the read budgets and the event loop, and has no region to take manifests from. |
| **Queries in, queries out, below the overlay's patches** | Chosen. It has three callers, and none of the eight but the benchmark changed. The overlay's protocol has no new race, since packing changes no logical row. |

I first designed it as a state machine that returns its next queries, for the event loop. The loop then ran commands as coroutines, so it is blocking code over a read function. All queries of a batch still advance in common rounds and share their blocks.

## Manifests in memory

The plan's rule was: use the owner's manifests, and reload them if a block is absent. That is not enough. When plain heads move into a run, a reader with the old manifests finds no key missing that it could know of, and returns no rows.

| Option | Result |
|---|---|
| Read the manifest in every batch | Always right, but a second query adds 30 to 85% to a get's storage CPU in the model, and no scan is served from memory. |
| Publish manifests with the overlay, under its mutex | A commit is visible in the store before its reply arrives, and any other commit can raise the read version past it. Readers would have to wait for the reply, also through an unknown result. |
| **Keep with each list the versions at which it is the store's** | Chosen. The writer announces a commit before it sends it, which ends the current list at the latest known version. A read at an uncertain version takes the manifests from the store. |

So nobody waits, an unknown result or a late reply costs only round trips, and a hand-over is just an announcement that never ends. A missing value is then always damage: there is no reload and no retry. Reads use versions up to 500 ms old, so four lists are kept.

A manifest that is missing altogether looks like a range without rows. It shows only in the runs that nothing lists.

| Option | Result |
|---|---|
| Chain the manifests | Each new segment rewrites a neighbour, possibly another region's. |
| Probe for runs beside each read of a gap | No cost at the load, but three more places need the staging records, and data of format 2 doubles its queries. |
| Probe the gaps in a second round trip, which a batch of loads shares | Built first. It lengthened the pause of every move, which a test of round trips caught. |
| **Probe each table in the load's first round trip, and only the remaining gaps in a second** | Chosen. A table of a region usually has no run or no gap. One query covers the raw tables of all regions, so a region adds two. The staging records are read only after a hit. |

The archive has no load. A lost manifest there shows in [the pointers of its records](history-archive.md).

## Blocks and runs

- **Libraries.** MinLZ compresses, and CRC-32C and XXH3 are library calls. `sst/blocktable` has RocksDB's blocks, but parses them only forwards and from the start, on purpose. Pebble's block iterators need its internal keys and buffer types.
- **Whole keys, and no restart points.** The compressor removes common prefixes anyway. Lengths are stored in front, where equal ones compress to nothing, and become an offset array at decode. A seek is then a binary search, reverse iteration is a decrement, and a scan returns slices of the block without a copy.
- **The base is only the oldest run.** The plan rewrote it in place and found its blocks by a seek. That needed an invalidation of cached blocks and a second kind of merge, and could not tell a missing block from missing rows. With an index for every run, a get is a point read, and the checksum covers the block's position.
- **A filter for each block**, inside its index entry. The writer needs no row count in advance, and the index and filters are one structure. A lookup costs a binary search more than one filter for the run.
- **The cache holds decoded blocks.** Compressed ones would fit 2 to 8 times as many, but a short index scan touches one block in each of about six runs, and would decode them all. Each index has a slot for each of its blocks, so a hit needs no hash. Eviction follows S3-FIFO. A general cache library would have to admit a checkpoint's blocks, which have no hits yet, and to find a replaced run's.

## Old versions and raw rows

A head has 8 pointers into the archive. Its later versions go to the history table, and a read at an old snapshot sent one range read for each such row. With packed heads those were the worst reads of `bench/breadth`.

| Option | Result |
|---|---|
| Cache the answers of history queries until the next checkpoint | Helps only a repeated read of the same snapshot. Not built. |
| **Pack the history table like the heads** | Chosen. It is contiguous within a region, so only the list of ranges changed, and the raw heads came with it. A load now has five queries for manifests. |

Three things did not carry over. A garbage marker's empty value would be a tombstone, so it is stored as a zero byte. A checkpoint removes records oldest first, after its additions, so it can meet a segment twice and must then end its step. And a history key is already memcomparable: encoded again as a segment's key, the longest would have 11 KB.

**Packing alone gained little**, as the table below shows. There were two causes, found in the code and each pinned by a test that counts queries:

- The rows were still in the overlay, and the range below them had no segment. Each query went to the store to find no plain key there. The layout now records that a region has none.
- Each search also fetched the newest archived version, in case the history had none. A head with all its pointers now searches the history first.

A scan of 1,000 rows with 30 versions each, at the 15th, sends fewer than 100 queries on a new owner and none when repeated. **The time after these two changes was not measured on a quiet machine.**

## Measurements

One 32-core machine, FoundationDB 7.4.11 with two copies on six processes. No build or test ran meanwhile, but other clusters were idling, and six stray TiKV processes were busy during the second table. Take them as indications.

**Cold gets**: uniform keys among 300,000 rows of 500 bytes, `--cache-mib 8`, 20 MiB of cache for each storage process, one adapter, every value checked. Four alternated runs of 1.5 s, in ms. The new version also has the event loop, so this compares releases and not layouts.

| Clients | | Packed | 955d00c |
|--:|---|---|---|
| 1 | p50 | 0.80, 0.70, 0.81, 0.80 | 0.85, 0.82, 1.03, 0.98 |
| 1 | p99 | 1.32, 1.15, 1.28, 1.45 | 1.36, 1.24, 1.54, 1.58 |
| 8 | p50 | 0.96, 0.89, 1.01, 0.94 | 0.95, 0.98, 1.10, 0.89 |
| 8 | p99 | 1.91, 1.65, 1.86, 1.86 | 1.71, 1.78, 1.98, 1.72 |

**`bench/breadth`** at scale 1, in seconds, with packed history but before the two changes above and with a plain archive:

| Case | Packed history | Plain history | TiKV |
|---|---|---|---|
| `many-versions/old-select-all` | 2.84, 2.63, 2.43 | 4.87, 2.47, 2.53 | 0.90, 0.91, 1.28 |
| `many-versions/old-get` | 0.08, 0.24, 0.22 | 0.43, 0.20, 0.21 | 0.10, 0.12, 0.11 |
| `many-versions/old-batch-get` | 0.53, 0.86, 0.84 | 1.03, 1.21, 1.01 | 0.14, 0.14, 0.13 |
| `one-update/old-filter` | 0.18, 0.17, 0.22 | | 0.08, 0.06, 0.07 |
| `one-update/old-get` | 0.20, 0.20, 0.20 | | 0.10, 0.10, 0.10 |
| `one-update/newest-filter` | 0.01, 0.01, 0.05 | | 0.06, 0.06, 0.08 |
| `deleted-rows/limit` | 0.13, 0.09, 0.12 | | 0.17, 0.18, 0.14 |
| `deleted-rows/count` | 0.10, 0.10, 0.10 | | 0.13, 0.18, 0.16 |

In `freight` on 2 million rows, with 256 MiB of cache and on an overloaded machine, `packed` took 9% of the adapter's CPU including its store calls, and decoding 1.2%. In `BenchmarkReads`, also on a busy machine, a cached get under five newer runs took 2 µs and a reverse scan of 10 rows 8 µs.

**Still open.** The `table` group of `bench/breadth` has no figure from a quiet machine. A scan fetches a page's blocks concurrently but decodes them on one goroutine, and only the coprocessor reads ahead. A scan of rows that are still in the overlay spent more time in copying them than one of blocks in merging.

## `freight` with small caches

1.5 million rows on one adapter with `--cache-mib 24`, which is the ratio of 300 million rows on five adapters with the default. The counts are for one transaction, over 60 s at 2,000 a second, on the stand-in.

| Command | Commands | Store reads before | After | Bytes read before |
|---|--:|--:|--:|--:|
| Get of a shipment | 0.40 | 0.185 | 0.168 | 590 |
| Scan of its events | 0.40 | 0.265 | 0.274 | 960 |
| Batch get of those | up to 0.40 | 0.274 | 0.257 | 1,100 |
| Lock of a shipment | 0.25 | 0.239 | 0.211 | 750 |
| Lock of an account | 0.40 | 0.322 | 0.320 | 1,210 |
| Prewrite | | 0.242 | 0.245 | 620 |
| Scan of 100 lines | 0.05 | 0.049 | 0.045 | 820 |
| Garbage collection, merges and key filters | | 0.04 | 0.04 | 690 |
| **Indexes among all these** | | **0.105** | **0.004** | |

So a cold command is one round trip and one block. Nearly all of the prewrites' reads are for the status index entry that they delete; the key filter answers 2.8 inserted keys a transaction.

The indexes were the exception. They shared the protected queue with blocks on equal terms, so one that was unused for one pass was evicted, and a used one was too after 256 spared entries. An index now survives 16 further passes. A queue of their own would have kept the indexes of moved regions and of the archive forever.

A profile on 300 million rows then showed what the misses cost an adapter: decoded blocks were 31% of its allocated bytes, and waits for the cache's mutex 9% of its loops' time. Nearly every such block was evicted unused.

| Option | Verdict |
|---|---|
| Never cache the block of a point read, since the record cache has its row | On 5 million rows most blocks fit, and each row of a block would miss once. |
| Cache compressed blocks | A hit would decode, and short scans touch one block in each run. |
| **Once the protected queue is three quarters full, cache a block at its second recent miss** | Chosen. The first miss decodes in a pooled buffer and takes no mutex. A table of hashes, one for each block that fits, remembers the misses. |

A key filter's load now follows 16 absent reads and not 64: in that profile it cost about as much CPU as 20 cold reads, and at 64 the filters need minutes to cover the indexes. With both changes the run above has 1.52 store reads and 1.73 blocks a transaction, against 1.56 and 1.90. The gain in CPU was not measured here.

**Memory**, by calculation from the format. An index has about 45 bytes for each block, and a delta's filter 2 bytes a row.

| Data | Blocks | Indexes, over all adapters | Manifests |
|---|--:|--:|--:|
| 300 million rows of `freight` | 20 million | 0.9 GB, and up to 0.4 GB of filters | 25 MB |
| 300 million rows of 27 KB, 8 TB | 3 million | 0.14 GB | 5 MB |
| 8 TB in rows of 1 KB | 1 billion | 45 GB | 1 GB |

The first needs at least four default block caches, and the second fits one. The third does not fit: a cold read would fetch an index of about 20 KB first, so it needs a larger `--cache-mib` or indexes of two levels.

## Wrong guesses

- A scan's first block was counted as half full of useful rows, which is right on average. A scan of 5 rows then needs a second round trip about one time in four, by calculation. It now counts as an eighth.
- I held the read function in the reader's struct. That moved five variables of its caller to the heap for every read, packed or not.
- I gave ties between two runs' bounds a rule of their own. Its injected bug survived: the newer run comes first anyway, and overrides the only key in question.
- I wrote a cut that rewrote one block and shared the rest of a run between two segments. It could not be staged, so it could exceed a commit, and a shared prefix would have made a range deletion one clear for each run.

## Tests

A seeded property test compares point reads and scans over random segments, gaps, runs, caches and store page sizes with a sorted map. Each value of a run is damaged, removed and misplaced in turn. `TestReadTestsCatchBugs` and `TestPackedReadTestsCatchBugs` inject a bug for each rule, including the plan's reader races: an old manifest across a merge, a cached block across a merge, a cut and a move away and back, and a scan that outlives a move.
