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

A manifest that is missing altogether looks like a range without rows. Only `check` finds that, by the runs that nothing lists. Chaining the manifests would detect it, at the price of rewriting a neighbour, possibly another region's, with each new segment.

## Blocks and runs

- **Libraries.** MinLZ compresses, and CRC-32C and XXH3 are library calls. `sst/blocktable` has RocksDB's blocks, but parses them only forwards and from the start, on purpose. Pebble's block iterators need its internal keys and buffer types.
- **Whole keys, and no restart points.** The compressor removes common prefixes anyway. Lengths are stored in front, where equal ones compress to nothing, and become an offset array at decode. A seek is then a binary search, reverse iteration is a decrement, and a scan returns slices of the block without a copy.
- **The base is only the oldest run.** The plan rewrote it in place and found its blocks by a seek. That needed an invalidation of cached blocks and a second kind of merge, and could not tell a missing block from missing rows. With an index for every run, a get is a point read, and the checksum covers the block's position.
- **A filter for each block**, inside its index entry. The writer needs no row count in advance, and the index and filters are one structure. A lookup costs a binary search more than one filter for the run.
- **The cache holds decoded blocks.** Compressed ones would fit 2 to 8 times as many, but a short index scan touches one block in each of about six runs, and would decode them all. Each index has a slot for each of its blocks, so a hit needs no hash. Eviction follows S3-FIFO. A general cache library would have to admit a checkpoint's blocks, which have no hits yet, and to find a replaced run's.

## Wrong guesses

- A scan's first block was counted as half full of useful rows, which is right on average. A scan of 5 rows then needs a second round trip about one time in four. It now counts as an eighth.
- I gave ties between two runs' bounds a rule of their own. Its injected bug survived: the newer run comes first anyway, and overrides the only key in question.
- I wrote a cut that rewrote one block and shared the rest of a run between two segments. It could not be staged, so it could exceed a commit, and a shared prefix would have made a range deletion one clear for each run.

## Tests

A seeded property test compares point reads and scans over random segments, gaps, runs, caches and store page sizes with a sorted map. Each value of a run is damaged, removed and misplaced in turn. `TestReadTestsCatchBugs` and `TestPackedReadTestsCatchBugs` inject a bug for each rule, including the plan's reader races: an old manifest across a merge, a cached block across a merge, a cut and a move away and back, and a scan that outlives a move.
