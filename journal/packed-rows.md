# Packed rows

**Decision.** Store rows as compressed blocks of one page. Each checkpoint writes a sorted run in front of a base, the adapter merges runs, and plain heads remain as the newest tier. What was built differs: see [writes](packed-rows-writes.md) and [reads](packed-rows-reads.md). The figures here come from a model, [experiments/packedrows](../experiments/packedrows).

| Goal | Today's layout | Runs, cached in the adapter | Verdict |
|---|---|---|---|
| Storage CPU for `freight` halves | 355 to 389 µs | 204 to 215 | **Missed**: 0.58 times. Most of the rest is the commit log and reads. A third of the commits would give an estimated 175. |
| At most TiKV's 20 KB of disk writes | 27 to 32 KB | 17 to 19 | Met, narrowly |
| Import at twice TiKV's rate | 21 s | 2.3 s | Possible: the store is no longer the limit. Locks were not modelled. |
| A cold point read is no slower | 0.49 to 0.53 ms | 0.46 to 0.53 | Met, given filters in the adapter. Without cached runs a get of 1 KB costs storage 30% more. |

The p99 of a store read fell from between 32 and 61 ms to about 4. These runs have three copies and small caches; with tables that fit FoundationDB's caches, today's layout reads less and the gain is probably smaller.

## Problem and roofline

Storage takes 0.34 ms of a `freight` transaction's 1.28, and its page writes [set the p99](commit-log.md#the-tail-is-the-disk). Each row, index entry, old version and garbage mark is a key, and nothing is compressed. A transaction has about 1.7 scattered writes: 0.65 rows and 1.05 index entries.

A transaction's new rows and old versions compress to about 0.5 KB, and its log record and documents add 1.3 KB. Each byte reaches six files, three logs and three storage copies. So no layout under a commit log gets below about 11 KB a transaction, or below the CPU that storage spends on the log and on reads.

What Redwood does, from its source and these runs:

- A value above a page becomes a node of several pages. Each page is a disk request, and any change to the node rewrites all of them.
- An updated page is written elsewhere and often copied back later. A scattered write cost 1.7 pages.
- Storage writes a commit to disk 5 s later, so a measurement must include those seconds.

## The model

It generates `freight`'s writes with the workload's own key and row encoders and skews, and sends them through `kv.DB`. A *sweep* checkpoints 36 transactions for each 1,000 initial rows, as an adapter's does on 5 million. Every read is compared byte for byte with the expected rows; none differed. Imports randomize the first merge thresholds, so merges run at their steady rate from the start and are in all write figures.

| Layout | Writes | Point read |
|---|---|---|
| `keys` | Today's: a key for each head, old version and mark | One get |
| `interleaved` | Blocks among the heads. A span of 64 KB is merged when heads exceed a share of its rows. | A range read up to the key or a block |
| `separate` | The same, with the blocks in their own table | `seek`: a get and a range read of one block. `filter`: one get. |
| `runs` | A run for each checkpoint. `-fanout` runs merge into one, and all into the base at a share of it. | A filter for each run, then one get |
| `resident` | `runs`, whose blocks the adapter also keeps in memory | The same, or none |

All but `keys` write table tails and old versions as blocks. Unless stated: one copy on one log and one storage process, with the tuned knobs; blocks of at most 3,900 stored bytes; share 0.25 for deltas; fan-out 4 and share 0.5 for runs; regions of 8 MB. That process has the traffic of one of six at 12,000 transactions a second, so three times its figure estimates the cluster's. CPU is in µs, and bytes are those of the processes' disk I/O.

The model is not an adapter:

- The log is 1 KB a transaction in 0.22 commits, and there are 0.6 store reads. Both rates are an adapter's; the mix of reads is a guess. No layout gets a block cache.
- Indexes of blocks and filters are in memory, and never stored or loaded. There are no manifests, locks or chunked updates.
- `keys` collects deletes without reading, and merges drop deletes at once.
- The client's CPU includes the generator and the checks.

```sh
go build -tags fdb -o packedrows ./experiments/packedrows
printf '%s\n' import 'checkpoints*14' paced freight get-wide get-narrow reverse scan verify |
  COPIES=1 experiments/packedrows/run.sh ./packedrows data -layout resident -fanout 4 -share 0.5 -reads 0.2
```

## The deciding runs

A quiet 32-core machine, FoundationDB 7.4.11, 2.5 million rows, 64 MiB of cache for 0.7 to 1.3 GB of tables. Three alternated runs of one sweep at 6,000 transactions a second, with the log and the reads. Figures are for a transaction.

| | `keys` | `separate`, `filter` | `runs` | `resident` |
|---|---|---|---|---|
| Storage CPU | 113, 130, 134 | 97, 106, 111 | 87, 82, 94 | 74, 70, 76 |
| Log CPU | 65, 69, 70 | 71, 74, 72 | 77, 78, 79 | 76, 74, 78 |
| Client CPU | 139, 163, 170 | 152, 164, 166 | 170, 158, 176 | 158, 147, 157 |
| KB written by storage | 7.1, 6.9, 6.9 | 4.3, 4.4, 4.3 | 3.1, 2.9, 3.0 | 3.1, 2.9, 2.8 |
| KB written by logs | 2.9, 2.8, 2.8 | 2.9, 2.9, 2.9 | 2.7, 2.6, 2.6 | 2.7, 2.6, 2.5 |
| Disk writes | 1.31, 1.22, 1.68 | 1.02, 0.89, 1.25 | 0.55, 0.44, 0.70 | 0.56, 0.44, 0.69 |
| Disk reads | 1.02, 0.99, 1.05 | 0.73, 0.73, 0.71 | 0.30, 0.30, 0.32 | 0.24, 0.23, 0.22 |
| Mutations | 4.6, 4.6, 4.6 | 2.1, 2.1, 2.1 | 0.9, 0.9, 0.9 | 0.9, 0.9, 0.9 |
| A read's p50, ms | 1.0, 1.3, 1.5 | 0.9, 1.0, 1.1 | 0.9, 0.8, 1.0 | 0.8, 0.8, 0.8 |
| A read's p99, ms | 83, 225, 132 | 14, 21, 25 | 8, 6, 8 | 6, 6, 6 |
| A commit's p99, ms | 66, 94, 85 | 4, 4, 4 | 5, 3, 3 | 4, 3, 3 |
| Tables, MB | 1309, 1333, 1357 | 699, 707, 718 | 729, 739, 749 | 730, 741, 755 |

Disk requests are the whole device's, after the kernel has merged them. The third round had some writes of other processes. Storage writes no pages of a run in its first 5 s, which lowers every p99.

Reads by 8 clients in a closed loop, with uniform keys. Each cell has the medians of the three runs: storage CPU, client CPU, disk requests, and then each run's median latency in ms.

| | `keys` | `separate`, `filter` | `runs` | `resident` |
|---|---|---|---|---|
| Get, 1 KB | 44 / 80 / 0.97; 0.51, 0.71, 0.56 | 51 / 103 / 0.93; 0.54, 0.56, 0.81 | 57 / 109 / 1.15; 0.56, 0.53, 0.65 | 39 / 86 / 0.88; 0.43, 0.41, 0.47 |
| Get, 200 B | 43 / 80 / 0.84; 0.42, 0.60, 0.49 | 42 / 94 / 0.65; 0.44, 0.46, 0.52 | 41 / 102 / 0.67; 0.45, 0.40, 0.55 | 40 / 91 / 0.66; 0.44, 0.37, 0.45 |
| Reverse index scan of 10 | 42 / 83 / 0.54; 0.40, 0.62, 0.48 | 47 / 145 / 0.16; 0.45, 0.46, 0.56 | 45 / 183 / 0.15; 0.53, 0.53, 0.81 | 29 / 150 / 0.07; 0.38, 0.37, 0.41 |
| Scan of 2,000 rows | 2578 / 4738 / 26.12; 20.5, 21.8, 22.7 | 855 / 2592 / 8.29; 6.7, 7.0, 7.0 | 787 / 2348 / 8.18; 6.4, 6.1, 7.5 | 816 / 2324 / 8.46; 6.6, 6.4, 6.9 |

A fifth of `resident`'s gets of 1 KB find the row in a run and read nothing.

**Three copies.** The `tuned` layout with 20 MiB of cache a process, 1 million rows, three alternated runs of four sweeps at 12,000 transactions a second, on the quiet machine. The figures are the whole cluster's, and data may still have been moving after the import. `keys` agrees with a real adapter's 340 µs and 28 to 43 KB.

| | `keys` | `resident` |
|---|---|---|
| Storage CPU | 389, 355, 361 | 215, 204, 215 |
| Log CPU | 122, 120, 116 | 136, 137, 135 |
| Client CPU | 179, 176, 179 | 186, 179, 180 |
| KB written by storage | 24.6, 19.7, 19.2 | 12.4, 10.0, 11.3 |
| KB written by logs | 7.8, 7.8, 7.7 | 7.0, 6.8, 7.0 |
| Disk writes | 2.26, 3.14, 3.82 | 1.22, 1.10, 1.17 |
| Disk reads | 2.35, 2.68, 2.99 | 0.66, 0.60, 0.69 |
| Mutations | 4.6, 4.6, 4.6 | 0.9, 0.9, 0.9 |
| A read's p50, ms | 1.0, 1.0, 1.1 | 0.7, 0.7, 0.7 |
| A read's p99, ms | 61, 32, 38 | 4, 3, 4 |
| A commit's p99, ms | 21, 34, 30 | 8, 6, 8 |
| Tables, MB | 543, 581, 619 | 304, 326, 338 |

The cold gets of the first table are from these clusters, and so are its imports, which ran once on a busy machine.

## The other cases

From here on the machine was busy, and each figure is one run on 1.25 million rows with 40 MiB of cache. Repeated CPU figures differed by up to 50%, and bytes by a quarter with the merges that fell into a run. Cells are storage CPU / log CPU / client CPU / bytes written by storage and log.

| Case, for each | `keys` | `separate` | `resident` |
|---|---|---|---|
| Import, row with its index entries | 11.0 / 2.5 / 14.7 / 1,070 | 1.3 / 0.8 / 3.6 / 409 | 1.3 / 0.8 / 3.1 / 409 |
| Its duration, s; stored MB | 23.5; 596 | 2.2; 242 | 2.0; 242 |
| Checkpoints with merges, transaction | 60 / 7 / 33 / 5,650 | 27 / 7 / 29 / 3,020 | 11 / 6 / 20 / 1,620 |
| Scattered update of a 1 KB row | 75 / 21 / 61 / 7,460 | **82** / 24 / 77 / **9,370** | 40 / 21 / 62 / 5,300 |
| Scattered account or index write | 28 / 3 / 17 / 2,140 | 9 / 3 / 12 / 580 | 5 / 3 / 12 / 430 |
| Row at a table's tail | 13 / 6 / 23 / 970 | 7 / 5 / 16 / 470 | 6 / 4 / 16 / 460 |
| Update of a whole range, row | 14 / 4 / 14 / 1,600 | 3.7 / 1.6 / 6 / 620 | 3.5 / 1.7 / 7 / 610 |
| Old-snapshot scan, row | 12.9 / 0 / 27 / 0 | 0.9 / 0 / 2.9 / 0 | 0.9 / 0 / 2.6 / 0 |

The three rows with few operations include the cluster's idle CPU. The import writes final rows only. A transactional import also writes locks, so the factor of ten is a bound, and twice TiKV's rate needs 4.3 times today's.

**Merges.** A base merge passes `1 + 1/share` times a delta's bytes through the logs and storage, and each level of runs once more. Of `resident`'s 0.72 KB of checkpoint mutations a transaction, 0.22 KB had been read from the base. Without levels and at share 0.25 it was 0.94 KB, and storage CPU 15 against 9. Runs occupy half their share on average, 25% of the base.

**Where the blocks lie, and how a read finds them.** Storage CPU and disk bytes read, for a cold get of a 1 KB row. The last column is from checkpoints without pacing, which favours scattered writes.

| Layout and lookup | Get | Round trips | Checkpoints: CPU; bytes written by storage |
|---|---|--:|---|
| `keys` | 65; 3,840 | 1 | 65, 73; 4,440, 4,960 |
| `interleaved`, 4 KB | 155; 11,580 | 1.07 | 42, 53; 3,040, 3,460 |
| `interleaved`, 16 KB | 230; 28,430 | 1.39 | 35, 27; 3,090, 1,650 |
| `separate`, `seek` | 123; 8,680 | 1 | 32, 32; 1,990, 1,650 |
| `separate`, `filter` | 66; 3,720 | 1 | 28, 32; 1,770, 2,310 |
| `runs` without levels, share 0.25 | 83; 4,490 | 1.01 | 13, 15; 1,120, 1,130 |
| `runs` | 98; 4,790 | 1.01 | 10, 9; 910, 900 |

A head beside a block shares its node, so both the update and the read move the block. `interleaved` with 16 KB blocks could not hold the rate with 0.6 reads a transaction on one process. A second query adds 30 to 85% to a get's storage CPU, so any layout needs a filter in the adapter. With one, seeking the block by a range read in place of a get cost 69 against 58, which is within the noise. The `index` lookup, two gets, was not run.

**Block and page size**, for `resident`:

| Block; page | `freight`: storage CPU; bytes written | Get of 1 KB: CPU; bytes read | Reverse scan: client CPU | Scan: storage CPU a row |
|---|---|---|--:|--:|
| 1,900; 4 KiB | 78; 3,100 | 63; 3,760 | 133 | 0.60 |
| 3,900; 4 KiB | 76; 3,090 | 55; 3,390 | 182 | 0.51 |
| 16,000; 4 KiB | 74; 2,980 | 64; 10,190 | 371 | 0.37 |
| 7,950; 8 KiB | 67; 2,760 | 54; 5,500 | 269 | 0.37 |
| 4,000; 16 KiB | 68; 3,100 | 53; 9,800 | 175 | 0.33 |

Blocks of 3,900 bytes suit the page size that existing clusters have. Larger pages may save a tenth, and can be chosen later without a change of format. The client's cost of a reverse scan is the model's linear decoding of about 500 index entries.

**RocksDB under `resident`** lost everywhere: storage CPU 102 against 76 and 8.8 against 3.1 KB written for `freight`, and 134 against 55 for a get. It compacts the log and the runs again.

**The log is now half of storage's work.** Alone it costs 35 µs and 1.9 KB of a copy's 74 µs and 3.0 KB. With 0.07 commits a transaction in place of 0.22, storage spent 22 to 23 µs on it, the log process 40 to 42 against 68 to 73, and the proxies 35 to 38 against 56 to 62. A storage commit every 0.5 s did not change the log's cost, and gave 66 µs and 2.7 KB for `freight`.

## At 300 million rows and 8 TB

There a sweep of 15 s at 15,000 transactions a second has 0.75 transactions for each 1,000 rows, and no two scattered writes share a page. The model ran at 0.8 (`-sweep 1000`, `paced*200` after 100 to 340 sweeps), with about 17 writes for each region and sweep. Checkpoints and merges only, with `freight`'s row sizes:

| Layout | Storage CPU | Storage; log KB | Reverse scan: queries | Three copies at 15,000/s: cores; MB/s |
|---|--:|---|--:|---|
| `keys` | 142 | 11.7; 1.2 | 1 | 6.4; 580 |
| `separate`, share 0.25 | 93 | 7.3; 1.3 | 2 | 4.2; 385 |
| `separate`, share 0.05 | 129 | 8.9; 3.7 | 2 | 5.8; 570 |
| `runs`, share 0.25 | 33 | 2.1; 1.6 | 6.9 | 1.5; 165 |
| `resident`, share 0.25 | 29 | 2.1; 1.5 | 1 | 1.3; 165 |
| `resident`, fan-out 8, share 0.1 | 46 | 3.1; 2.3 | 1 | 2.1; 240 |

The rest is on paper.

- **Memory.** 300 million such rows pack into 58 GB. At share 0.25 the runs average 7 GB, their filters 160 MB at 16 bits a key, and an index of all blocks 0.3 GB. The runs of the 330 million index entries, which short scans need in memory, are about 0.4 GB. So filters and the indexes' runs fit, and the rows' runs do not have to.
- **Rows of 27 KB must stay in chunks.** 3,750 written rows a second are 100 MB/s, or 600 MB/s in six files. Merging them would multiply that by about 7. Their 300 million heads are 18 GB and their index entries 16 GB, 0.4% of the data. A chunked value dirties 7 pages and its head 1.7, so no layout of heads saves more than a fifth of such a row's writes. The indexes gain as above.
- **Runs need several writes in each sweep.** A run costs a block, a manifest and a later clear, however small it is. 8 TB in regions of 256 MB get 5 row updates a region and sweep, and 8 TB of narrow rows far fewer than one for each 8 MB. Plain heads are then no worse, which is why they remain a tier. The break-even was not measured; 8 writes is the estimate.

## Wrong guesses

- Blocks with deltas were the first choice. They halve the checkpoints' cost only because the heads' table is small, and are worse than today for 1 KB rows, which pay for the page and for the merge.
- Blocks were to lie among the heads and have 8 to 32 KB. Both multiply the pages of a point read.
- Merges through the logs looked like the price of runs. Compression pays for them: runs send 0.7 times the bytes of today's checkpoints, and 1.4 times at the low density.
- The first runs sent checkpoints as fast as possible. Several sweeps then shared one of Redwood's commits, which hid half of `keys`' cost at the low density: 77 µs and 5.3 KB against 142 and 11.7.
- They also sent all reads to the one storage process, three times its share, and `separate` with `seek` showed no gain at all (151 against 153).

## Build plan

Not built or tested. The commit log, the overlay, locks, chunks and the history table keep their formats. Packing lies below them: a block maps row keys to today's encoded heads.

### Keys

A *segment* is a key range of up to about 8 MB of rows, and the unit of merging. A region consists of whole segments. A range without a manifest has only heads, so format 2 is served as it is.

| Byte | Rest of the key | Value |
|---|---|---|
| `e` | The segment's start key | Manifest: end; whether it may have heads, and about how many; the base's row count; for each run its id, level and row count; ids to clear; count and newest timestamp of Deletes; archive slots in use |
| `h` | key | As today. An empty value is a tombstone. |
| `r` | stripe, run id (incarnation, sweep, level), 0, last key | Block of a run. The runs of one sweep are adjacent, so small ones share pages. |
| `r` | stripe, run id, 1, the segment's start key, part | The run's last keys and Bloom filter |
| `b` | last key | Block of the base |
| `A` | generation, slot, last key with its inverted timestamp | Block of archived Puts |

The order of precedence is overlay, heads, runs from the newest, base. The raw column families can use the same scheme later.

### Rules

1. **Checkpoint.** A segment with at least 8 writes gets a run, which also takes in its heads; one with fewer gets heads. Writes above the last key of all its tiers, of a page or more, extend the base. A segment with more heads than fit a run, such as one of format 2, gets a base merge first. A cleared head becomes a tombstone. The manifest changes in the commit of the run's last block, before the floor is logged. A run of several commits first lists its id as one to clear.
2. **A level merge** writes a new run, and replaces its inputs in the manifest. Ids are never reused.
3. **A base merge** rewrites the base in place, in steps of 256 KB that each replace whole blocks. Runs and heads still override it, so every step leaves the same rows and needs no recovery. The last commit clears the heads and drops the runs. It also packs format 2, and divides a segment that has grown. Merges use the background queue, at the checkpointer's even rate, and the segment with the most deltas for its size goes first.
4. **Direct writes** to a segment go through the log during its checkpoint or merge, which starts only after earlier ones have settled. Otherwise the clear of its heads loses them. For the same reason a segment has one checkpoint, merge or cut at a time. The first head of a segment sets the manifest's flag in the same commit.
5. **A point read** tries the overlay and the caches, and then sends in one batch the head if flagged, the block of each run whose filter matches, and a seek of the base. It omits the base when a filter matches, and returns for it after a false positive. Without loaded filters it seeks in all runs. Today's key filter must load from all tiers.
6. **A scan** sends one range read for each tier whose blocks are not cached, and merges them. A page ends at the least key that every tier has reached. One cache of compressed blocks, which checkpoints fill, replaces the page cache and evicts the runs of indexes last.
7. **A reader must never take a missing block for missing rows.** It checks a run's blocks against its last keys, and reloads the manifest if one is absent. If it is still listed, that is corruption. A cached base block is valid for its range until the segment's next base merge. A reader that has outlived its ownership reads the manifest and the blocks at one store version, without the cache.
8. **A split** first *cuts* the segment at the key: one commit rewrites the block that spans it in each tier, about 40 KB in all, and writes two manifests. Both keep the run ids and a copy of the filters. A move and a region merge change nothing.
9. **A range deletion** cuts at both bounds, and then clears manifests, heads and base in its present single commit. The dropped run ids go to a remaining manifest as ids to clear. **A flashback** writes ordinary versions.
10. **Old versions.** The nth checkpoint of a segment within a generation writes slot n, so that a slot's blocks are disjoint. A pointer still names only the generation, and a reader asks all its slots and `a` in one batch. Late records, a fifth checkpoint and rollbacks that flag a Put use `a`, which overrides. Today's range clears collect both; a block that spans a split dies with its generation.
11. **Garbage collection.** A base merge drops a Delete that has no history records, once the collection of the archive has passed its timestamp; the safe point alone [revives rows](commit-log.md#what-was-wrong). Such Deletes need no mark in `q`, and the manifest's count starts a merge. All other garbage keeps its marks.
12. **Ingests and bulk commits** write a run, invisible until its manifest commit, or base blocks where the segment has no rows. Keys that already have a head must be merged with it first, since a run replaces whole heads.

### Order of work

| Step | Where | Gains by itself |
|---|---|---|
| 1. Block codec with seeks and tombstones; manifests; a merging iterator | `internal/format` | |
| 2. Reads over all tiers, and `check` | `engine/tables` (`rows.go`, `pages.go`, `keyfilter.go`, `undo.go`, `HasRows`); `mvcc`'s users of `HeadKey` and `HeadRange`, which include the archive's pointer check and size estimates | |
| 3. Cuts, base merges and tails | A new package beside `writelog`, called from `takeCheckpointStep` and the transitions | Scans, stored bytes |
| 4. Runs, filters, level merges, block cache | The same | `freight`'s storage CPU and p99 |
| 5. Archive blocks; Deletes without marks | `mvcc/archive.go`, `engine/garbage.go` | Old snapshots |
| 6. Bulk commits and ingests as blocks | `engine/writebatch.go` | Import |

Step 3 alone is `separate` with `seek`, whose gets cost 1.6 to 1.9 times today's, so ship it with step 4. Region sizes must count decoded bytes, or splits come 2.5 times later.

### Tests

Run the engine's property test and the simulation with blocks of a few rows and a fan-out of 2. After each commit of a run, a level merge, a base merge and a cut, and with its result unknown, inject a crash, a split, a move, a range deletion, a flashback and a collection. Each time, a snapshot of the store must pass `check` and hold the same rows. Each of these needs its own test that fails without its rule:

- A direct write, or a checkpoint's heads, between a merge's read of the heads and their clear.
- A reader with an old manifest, an older run in its cache and a newer one cleared.
- A cached base block across a base merge, a cut, and a move away and back.
- A crash between a run's manifest and the floor, whose replay writes the same heads again.
- A tombstone dropped by a level merge while the base has the row; a Delete dropped before its archived Put.
- A deleted range that a merge in progress writes back.
- A scan that outlives a move while the next owner merges, and a checkpoint's order of history, heads and locks across runs.
- Runs and filters that a crash, a cut or a range deletion leaves unlisted.
- A damaged, missing or misplaced block; a row larger than a block; the longest key.

Still to measure: the cost of manifests and of loading filters after a failover, the threshold of 8, and whether a sweep's runs need more stripes on many storage servers.
