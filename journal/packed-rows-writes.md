# Writes of packed rows

**Decision.** Every change of packed rows is the same operation: write immutable runs, then replace manifests in one commit. A key is in a segment's runs or in table `h`, never both. [The plan](packed-rows.md#build-plan) had three tiers, four operations and twelve rules; this has one tier and one operation. [Reads](packed-rows-reads.md) are a translation below the overlay.

## Gains

`freight` on FoundationDB with three copies, 5 million rows, garbage collection, 768 sessions in a closed loop, on a quiet 32-core machine. Each column is one run of 20 to 35 s, and figures are for a transaction. The last two builds also have that day's event loop and commit pacing, which account for part of the rate and for the fewer commits.

| | TiKV | 2ffdb44 | Packed heads | Also the archive, history and markers |
|---|--:|--:|--:|--:|
| Transactions a second | 14,900 | 12,500 | 12,600 | 20,100 |
| Storage CPU, ms | | 0.415 | 0.260 | **0.132** |
| Disk writes, KB | **10.3** | 37.9 | 33.5 | 17.2 |
| Of those, by storage | | 30.1 | 25.9 | 10.5 |
| Mutations | | 4.0, on 1 million rows | 1.9 | 0.67 |
| MB that FoundationDB had yet to move | | 774 | 1,202 | 24 |
| Import, s | | 95, on a busy machine | 22 | 29, on a busy machine |

The middle column ran straight after its import, so data movement is in its figures.

**Storage CPU more than halved, and the disk bytes missed TiKV's.** A transaction still sends 2.0 KB: 0.92 of log, 0.82 of runs and 0.25 of documents. Six files get each byte, which is 12 KB before any page is written twice. Without any run it would be 7 KB, so the next step is a smaller log record, which holds a row as lock, head and old version.

An import sends 0.06 mutations and 203 bytes a row, against 2.15 and 493. Encoding runs is 8% of the adapter's CPU time in it. On a busy machine, 1 million rows took 24 s before and 4.5 s after.

## What the plan lost

| The plan | Built | Why |
|---|---|---|
| A base that is rewritten in place | The base is the oldest runs. | The same bytes are written. A block that changes needs rules for every cache and for readers that outlive a move; one with an id that is never reused needs none. |
| Plain heads as the newest tier, with tombstones, a flag and a threshold of 8 writes | No such tier. A checkpoint always writes a run, which absorbs runs below one block. | Direct writes raced with the clear of merged heads, and each cold get had a second query. A lone write now costs a block, a manifest and a range clear, where a head was one mutation. |
| Merges as background work with their own pacing | The checkpoint merges while it writes. | The new rows are written once, and the manifest changes once. Slow merges fill the log, which already delays writers. |
| Levels | The oldest run that is small beside all newer ones together | Nothing is stored, and runs of uneven size need no rule. |
| A cut rewrites one block of each run, and both halves share the run. | A cut is a full merge of one segment. | A rewrite in place cannot be staged, so it can exceed a commit. Shared runs cannot be cleared by their prefix. |
| Runs are keyed by sweep, so that small ones share pages. | By their segment's first key | A range deletion stays one commit of fixed size. By sweep it needs a clear for each run, or a list of ids to clear later. |
| Manifests list ids to clear. | A run of several commits is staged as a chunked value is. | The collector of abandoned chunks needed no change. |
| Tails extend the base in place. | A tail is one more base run, up to 16 of them. | See below. |
| Bulk commits write runs. | Only those that append; the others go through the log. | A scattered batch would add a run to every segment that it touches. |
| Archived versions in four slots a generation | Segments without a directory | See below. |
| Deletes without marks | Not built. Marks of an expired generation are only no longer cleared one by one. | The marks that remain are 0.24 mutations and 12 bytes a transaction. A merge that drops Deletes would bypass the latches, and make collection inexact. |

A range now loads only after its incarnation's log has a header. Before, early writes went directly to the tables, which a packed head cannot.

Manifests are compressed only because of a test with values of 300 bytes and keys of 8 KB, in which one took 90 parts and exceeded a commit.

## Tails

The first version started a new segment for a tail of 2 MiB and merged smaller ones. An import sends 100 to 512 KB at a time, so on paper each row would be written three to four times. A segment for each chunk writes once, but makes about 7,000 segments of 5 million rows in place of 400, and each costs a run in every sweep. Appending chunks as ordinary runs looks free, until the first update finds 16 runs of equal size and merges the whole table. So the merge policy counts the oldest disjoint runs as one. It derives that from their bounds, and the format has no such notion.

Deletions and cuts leave small segments, each of which costs a manifest in memory and a round trip of a scan. A background task joins neighbours up to 512 KiB. With 2 MiB it would have rewritten slowly growing tables, whose full segments can have as little as 16 tails of 64 KiB.

## The archive

I first meant to leave it plain, as a tenth of the cost: its 0.4 KB are appended in key order. A build that simply dropped the archive's and the queue's mutations gave the upper bound, on a busy machine: storage CPU 0.29 to 0.215 ms, disk bytes 25.3 to 18.0 KB. The likely reason is that each checkpoint inserts between the keys of the last, and so rewrites the generation's pages.

| Option | Problem |
|---|---|
| Slots of blocks, found by a seek | A generation has up to 8 checkpoints under load, so a point read is 9 queries, without filters or a cache. |
| Ordinary segments | A split must cut every generation: 20 with TiDB's default life time, and 2,600 for a day. |
| In the order of the keys, like the history table | Expiry becomes a merge, in place of a range clear. |
| **Segments that are never merged or cut, below plain keys** | Chosen. One that spans a bound is frozen, and its regions write plain keys for the rest of that generation. |

The price is in reads of old versions: two more queries for each generation in a batch, also in format 2, and up to two more round trips when the block cache misses. Collection must remove a spanning segment even if it starts in another region. Otherwise the removal of a Delete revives the Put below it.

The clears of single marks had a second cost. They were in the overlay when their generation was to be cleared, so every collection checkpointed the region, outside the checkpointer's pacing.

## Bulk locks

I kept bulk locks out of the log at first, to spare it their bytes. But each then costs a key and its clear. The bulk, pipelined, lock and raw cases of `bench/breadth` on a busy machine, one series each:

| | 2ffdb44 | Packed, locks written directly | Locks through the log |
|---|--:|--:|--:|
| Storage CPU, s | 215 | 131 | 64 |
| Locks that became keys | | 901,000 | 309,000 |
| `pipelined/insert`, s | 15.6, 13.4 | 9.3, 8.3 | 4.2, 4.2 |
| `pipelined/rollback`, s | 9.1, 10.9 | 5.3, 6.4 | 2.0, 2.6 |
| `bulk/insert`, s | 3.1, 1.9 | 1.5, 1.4 | 1.4, 1.8 |

So only appends bypass the log, and the overlay no longer remembers released locks. Bulk writes wait at 1.5 times the log's length, before the others do at twice it.

## References in the log

The log held a committed row twice, in its lock and in its head, and in different records, where the compressor cannot match them.

| Option | Verdict |
|---|---|
| Log "commit the lock", and let replay run the rule | A checkpoint can have removed the lock from the tables while the entry is live, and every reader of snapshots would run rules. |
| Compress each record with its predecessors as a dictionary | Up to 16 commits are in flight, and any can fail or land late. |
| **The head's value ends with a reference to the lock's entry** | Chosen. Replay still sees only mutations. A source must be stored already, and lie within 1/32 of the log's length; truncation lags by that much. |

Bytes that one `freight` transaction sends to the store, on the stand-in at 2,000 a second:

| | Before | After |
|---|--:|--:|
| Log records | 951 | 695 |
| Runs of heads and history | 472 | 459 |
| Runs of the archive | 171 | 167 |
| Documents, which vary with the seed | 244 | 280 |
| Garbage markers and slot markers | 21 | 21 |

That is 14% less, without the documents' variation. **The disk bytes were not measured again**; in proportion, 18 KB would become 15.5. The archived copy of the replaced row remains in the log, because its source is usually in the tables.

Garbage markers are only 14 bytes, but 0.28 mutations a transaction, which is more than all blocks. They could be packed as the archive is, except that the first region to collect a segment that spans a bound removes it, and its neighbour's deleted rows would then never be collected.

## Not done

- A lock that outlives a checkpoint is still set and cleared as one key.
- Disk writes were not measured on tables larger than the caches, or at the low density of 300 million rows, where a lone write costs three mutations. The plan's plain tier was for that case.
- The effect of a merge, a cut or the conversion of format 2 on the foreground's p99 was not measured by itself.

## Races

`packing_mutation_test.go` removes each rule and names the test that then fails. `packing_test.go` runs seven operations against seven disturbances at every commit: with a crash after it, with the commit held before and after the store, and with an unknown result.

Two orders are easy to get wrong. A split and a range deletion cut while the region serves, and must cut again after its last checkpoint, which can pack an empty gap across the key. And a checkpoint may cover a gap with a segment only after it has read that the gap has no plain head.
