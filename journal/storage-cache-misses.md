# Cache misses in the version window

**Problem.** Applying the log took 22% of a storage node's CPU at 12,000 transactions a second: 38 µs a transaction over three nodes, for 9.6 mutations each. Nearly all of it was cache misses, which cost 200 to 600 ns on this machine. A node wakes about 1,500 times a second, often on another core, and finds its indexes cold.

**Method.** The three replicas receive the same writes, so one of them can run a variant during the same run. Figures are profile seconds in 38 s at 9,000 transactions a second, with 3% steal time, from one run.

| Step | Without | With | Verdict |
|---|---|---|---|
| Expiry loads the records, keys and values of a leaf in separate loops, so that their misses overlap | 2.20 | 1.21, 1.24 | Kept |
| A batch of mutations loads its hash slots, then records, then leaves | 6.97 | 6.77, 6.97 | Hash lookups fell from 1.65 to under 0.5, but the leaf search did not; see below |
| A scan loads its leaf in all generations at once | 15% of the scan | 15%, 29% | Removed |
| A point read loads its slot in all generations at once | too small to sample | | Removed |

The leaf bounds were separately allocated keys. They are now an array of fixed prefixes, and leaves hold 64 keys instead of 128.

**Wrong guesses.**

- 32 bytes of a bound looked like enough. Index and history keys tie on them, which sent the prefetch to the wrong leaf and cost two more misses for each tie: 1.5 of the 2.8 s in the search. Bounds now hold 48 bytes.
- The window's part of a short scan is not the search but the first key of each generation, which is nearly always outside the range. The leaf's abbreviations now decide that. This was not measured alone.

## Rejected: huge pages

A pointer chase through 128 MB takes 508 ns a step on 4 KiB pages and 212 ns on huge pages. Collapsing the memory of a running cluster into huge pages changed the log's CPU from 0.111 to 0.110 ms a transaction, and the adapters' from 0.545 to 0.485 ms, while the untouched load generator went from 0.563 to 0.510. A compaction hid the figure for storage. The first touch of a huge page also took up to 10 ms in this virtual machine.

## Result

`freight` at 9,000 transactions a second on 1 million rows, 8 s after 8 s of warm-up, with the same adapters. "After" includes the compaction changes of [the engine](storage-engine.md), and a run this short includes or misses a compaction by chance.

| Pair | Storage CPU before, ms | After | Applying the log before, s | After | Note |
|---|---|---|---|---|---|
| 1 | 0.279 | 0.217 | | | 32-byte bounds |
| 2 | 0.280 | 0.218 | | | 32-byte bounds |
| 3 | 0.265 | 0.241 | | | 32-byte bounds |
| 4 | 0.266 | 0.266 | | | 8% steal time in the run after |
| 5 | 0.214 | 0.257 | 3.20 | 2.84 | Both overloaded; a compaction only in the run after |
| 6 | 0.323 | 0.253 | 3.91 | 2.77 | 2% steal time; more compaction in the run before |

No change in p99 stood out from the noise.
