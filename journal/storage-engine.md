# The stand-in's storage engine

**Problem.** Under `freight` a transaction makes 9.6 mutations of 2.3 KB in all and 2.3 store queries. Three replicas apply every mutation, and on one machine they share a disk that writes 276 MB/s. The first profile of a storage node showed 39% in Pebble compactions, 17% in reads, 8% in the version window and 7% in moving it to Pebble.

**The window** was built for this from the start, and not measured against a plain B-tree. It is a list of one-second generations. Each has byte chunks, a hash table and a two-level ordered index, none with pointers, so the collector does not scan a million mutations and expiry frees a generation at once. A key that is set and cleared within a generation needs no tombstone unless Pebble has it, and since keys expire in order, one seek answers that for all locks.

## Pebble's options

`BenchmarkFreightShape` replays one replica's share of that traffic on 5 million rows, for 1.2 million transactions. The variants of a batch ran at the same time, once each, on a machine with a load average of 50 to 70. Compare only within a batch; CPU differences under 10% are within the noise. Disk bytes depend on where the run ends in the compaction cycle.

| Batch | Variant | CPU a transaction | Disk bytes |
|---|---|---|---|
| 1 | 4 KiB blocks, level 0 compacted at 4 | 101 µs | 2958 |
| 1 | with 512 KiB writes (the base of all below) | 95 µs | 2864 |
| 1 | 16 KiB blocks | 87 µs | 2894 |
| 1 | values from 900 B in blob files | 91 µs | 1939 |
| 1 | values from 150 B in blob files | 91 µs | 1431 |
| 1 | level 0 compacted at 12 | 81 µs | 1324 |
| 2 | level 0 at 8, 16 KiB blocks | 65 µs | 2181 |
| 2 | level 0 at 8, blobs from 150 B | 79 µs | 1636 |
| 2 | that, with 16 KiB blocks | 73 µs | 1335 |
| 2 | that, with 4 KiB blocks and huge pages | 75 µs | 1348 |
| 2 | that, with 4 KiB blocks and no cgo | 83 µs | 1666 |

**Chosen:** large writes, level 0 at 8, 8 KiB blocks and blob files from 512 B. Shipments and documents are two thirds of the bytes and leave compaction, while scans of short rows need no second lookup. The block size is a compromise with point reads of data that is larger than the cache. Level 0 at 12 mostly postpones its compaction past the end of the run.

**What went wrong.**

- The guess was that blob files would save CPU. They save only disk writes.
- With blob files on, the full-disk test crashed: Pebble v2.1.7 dereferences nil when finishing a blob file fails. The file wrapper now reports the error and stops the node before Pebble sees it.
- Pebble's race build panics on a seek to the empty key, which the contract allows. Keys now have a one-byte prefix.
- With a window shortened by its memory bound, a read below it was answered as misrouted and retried, instead of failing as too old.

## Smaller steps, not measured alone

- The existence checks of a bulk insert were 39% of a storage node's CPU during the initial load. A run of adjacent keys now shares one seek, and complete generations are read without a lock.
- Measuring every shard's size each second took 2.7%. A size is now kept until writes can have changed it by a tenth.

## Compaction bursts

**Problem.** Short runs had hidden compactions. They are a quarter to a third of a node's CPU while they run, on up to three cores. The replicas ran them at the same moment: their compaction debts agreed to four digits.

`BenchmarkFreightShape` with a 256 MiB cache, 2.1 million transactions, all variants at once on eight busy cores:

| Level 0 compacted at | Base level | Blob values from | Compacted MiB | CPU, s |
|---|---|---|---|---|
| 4 sublevels | 512 MiB | 512 B | 1,174 | 207 |
| 8 | 512 MiB | 512 B | 960 | 217 |
| 8 | 2 GiB | 512 B | 600 | 202 |
| 8 | 2 GiB | 160 B | 536 | 243 |

Pebble's threshold counts each sublevel twice, so "level 0 at 8" further up means 4 sublevels. Halving the compacted bytes saved no CPU, because a short scan opens a table in every sublevel, at about 8 µs each. **Chosen:** 2 GiB and 6 sublevels, a midpoint that was not measured by itself.

One compaction now runs at a time and pauses for as long as it works, until level 0 falls behind. Each node draws its memtable size from the top quarter below the setting, so replicas drift apart. The last level has no Bloom filter, which Pebble never reads there. The effect of these three on latency was below the machine's noise.

Reads move to their own goroutines when they wait for the disk. That was judged by the whole query time, which CPU contention also raises. It is now judged by the time in file reads.

## Memory that kept rising

A storage node grew by a fifth in 30 minutes on separate machines. In the benchmark above the Go heap was flat, and the growth was in `malloc`, from which Pebble takes its cache and memtables in a cgo build. They held a constant 512 MiB:

| Memory outside the Go heap, MiB, after transactions | 300,000 | 900,000 | 1,500,000 | 2,100,000 |
|---|---|---|---|---|
| An arena for each thread, glibc's default | 596, 587 | 650, 672 | 675, 715 | 715, 745 |
| One arena | 518 | 524 | 519 | 523 |

Blocks are allocated by whichever thread reads or compacts, and an arena does not lend its free memory to another. The binary now sets one arena before the Go runtime starts. The 30-minute run was not repeated. Without cgo the cache is on the Go heap, which is bounded by twice the live data.

## Thirty minutes on one machine

`bench/endurance.sh` at dbc6f56 showed that one malloc arena ends the memory rise: the largest storage node stayed between 2,199 and 2,343 MiB. But the cluster carried 15,000 a second for only five minutes and then fell to 10,900. A transaction cost 1.15 ms in the servers and 0.89 ms in the front ends, against 0.78 and 0.66 ms in 60 s runs on another machine.

**Profile.** A second run, on a host with 10 to 19% steal time, was profiled as it aged. The adapters stayed at 1.6 to 2.0 cores each. A storage node rose from 1.1 to 1.7 of its 2 cores in twelve minutes, at the same or a lower rate, and disk writes from 130 to 200 MB/s. So a 60 s run understates storage: its data fits the caches, and level 0 has hardly been compacted. At twelve minutes reads were 36% of storage's CPU and compactions 29%, and a read met 12 to 16 sorted runs, because one paced compaction did not keep up.

**Garbage collection** made about half of the storage nodes' queries.

| Version | Store queries for a step | Queries a second on all storage nodes, one 5 s sample at 11,000 to 12,000/s |
|---|---|---|
| A search, then one range read for each key | 1 + 128 | 33,900 |
| A search, then one range read of the same span under the latches | 2 | 14,200 |
| The search's page is reused unless the key has changed since | 1 | not sampled |

The second version read every young value twice. The search also dropped the rest of its 512 pairs once it had 128 keys, and read them again in the next step. A stale page would be harmless for most keys, but not for a deleted one: a late record below the deletion would outlive its head. The record cache's stripes already hold the version of the last write, so they now decide.

**Compactions.** The three replicas of one cluster receive the same writes, so each ran its own options, at the same time and under the same noise. They held 11 to 13 GB, and the rate was 11,000/s for 270 s:

| Blob reference depth | Memtable, MiB | Compaction CPU in 200 s | Write amplification | Sorted runs, mean | Growth on disk, GB |
|---|---|---|---|---|---|
| 16 | 128 | 99 s | 7.7 | 10 | 2.8 |
| 48 | 128 | 87 s | 5.4 | 8 | 1.1 |
| 48 | 256 | 66 s | 4.6 | 6 | -0.3 |

**Chosen:** the last row. A depth of 16 made nearly every compaction of level 0 rewrite the base level's values. An earlier round at a depth of 200 wrote less than 16 too (4.5 against 5.6), but left 0.35 GB more after four minutes: Pebble rewrites blob files for their garbage only above 30% and when no other compaction is due, and no such rewrite ran. The growth column favours the later rows, which began with that garbage. Turning off compactions for dense tombstones changed no write amplification and left 2.8 million tombstones against 1.0.

**No gain.** These alternated every 18 s within one run at 12,000/s, with 4 to 9% steal time. The figures are the median of the seconds' p99, in ms.

| Variant | Four rounds |
|---|---|
| Unchanged | 111, 92, 74, 80 |
| Compactions and flushes on threads of nice 10 | 116, 126, 69, 93 |
| The same without pauses | 116, 115, 76, 93 |
| The storage nodes share their six cores | 110, 119, 80, 86 |
| Each also uses one of the front ends' cores | 186, 143, 87, 149 |

**Together**, f47f51c against a4e08c8, alternating, 130 s at 15,000/s with a collection every 15 s: storage CPU was 0.288, 0.259 and 0.261 ms a transaction before, and 0.221, 0.208 and 0.201 after. p99 was 3,826, 28 and 29 ms before, and 37, 27 and 27 after; the first pair had 3.1 and 1.1% steal time.
