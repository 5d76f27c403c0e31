# Import

**Decision.** One of a region's three peers stages a file in the store, as finished sorted runs. The owner closes a gate over the file's span, commits one record, and then attaches each run whose span is empty with a manifest. Everything else it copies through ordinary bulk writes. The next owner finishes a record that it finds.

## Problem

With its default settings TiDB builds an index through ImportSST, and kvbridge needed a script that turned that off. TiKV's ingest links a local file into RocksDB on each replica in about 10 ms. Here the peers share one store, a file can have hundreds of MB, and a store transaction has 10 MB and 5 s. The existing intent does not fit: it holds all steps in memory, latches every key, and is replayed before the region serves.

## Options

| Who stores the file | Result |
|---|---|
| Every peer | Nine copies on a store with three |
| The owner | A move between the openings of the three streams leaves no copy or two. The Java client does not write again after `StaleCommand`. |
| **The first peer to claim the file's record** | Chosen. The others only check the rows, and never wait: one client thread feeds all three streams. |

Each staging transaction reads the file's record. So whoever replaces or deletes the record can clear the data, and a late commit conflicts. Staging needs no fence, and a complete file survives its adapter.

| How rows become visible | Result |
|---|---|
| One atomic `Range.Write` of all rows | Memory for every row's state, and all latches at once. Not built. |
| Compressed frames, copied under a gate | Built first, while tables still had a key for each row: 29 MB/s with 1,000-byte values, and 155,000 rows a second with 8-byte values (one run each, busy machine). It remains for what cannot be a head by itself. |
| **Runs, staged under their final store keys** | Chosen for empty spans. On the same busy machine, 204 MB/s and 3.8 million rows a second. The gate is closed for 30 to 50 ms, against 7 s. |
| Runs built from frames by the owner | No hazard from range deletions, but every byte is written twice. Not built. |
| Merging a run with the rows in its span | Not built. Its cost follows the existing rows, so the nth overlapping file would cost n times its size. |

Packed rows landed between those two measurements. Their share shows in the copy path: files between existing keys went from 80,000 to 950,000 rows a second.

The choice is made for each run, by halving the file's list of runs until a part's span is empty. One existing row therefore costs the copy of 8 MB, and not of the file.

## Speed

[A later section](#speed-beside-tikv) has the figures beside TiKV. The goal of 100 MB/s is met for rows in runs, just reached for values of 27 KB, and missed for a file between existing keys. TiKV is faster in every case: it compresses and writes each copy once, on its own node, where FoundationDB writes each to a log and to storage, which is probably the cause.

The goal of keeping `freight`'s p99 is missed: it doubled. Staging takes the window of bulk writes, by its stored bytes, which slowed the import from about 220 to 63 MB/s. Whether the rest comes from FoundationDB's disk writes or from compression in the adapter was not examined, and TiKV was not run that way.

## Files between existing keys

An index build whose workers sort locally probably produces them. Their rows went through latches, the log and a checkpoint, at 23 MB/s on a quiet machine.

The copy of a run now scans the stored heads in its span, and passes the heads of new keys to the packer as a checkpoint would. They become one delta of each segment, without a merge. Only keys that have a head take the write path. The scan ends at 16 times the run's size, so a small file costs no more than before. A repetition after a crash finds the added heads, and writes the same records again.

| Second pass of `bench/import`, on FoundationDB and a **busy** machine | Through the log, MB/s | Past it |
|---|---|---|
| Values of 8 bytes | 16, 21 | 39, 41, 38 |
| Their ingest call, ms | 1,556, 1,152 | 476, 466, 431 |
| Values of 1,000 bytes | 70 | 58 |

I expected a gain for all rows. But a change's commits are serial and the log's are not, so only runs with heads of up to 256 bytes go past it. On the in-memory store a row still costs 0.7 µs of the copy's one goroutine: 45% to encode and commit, 34% to decode the staged run, 18% to scan. Attaching the staged run as a delta would remove the first two, but a run's store keys must start with its segment's first key, which the stager cannot know.

## Damaged staged data

| Option | Result |
|---|---|
| Verify the file before the publication | Reads every byte again, and leaves the time after the check. Not built. |
| End the ingest automatically | Readers would silently see a part of it. |
| **`abort-ingest` sets a flag in the ingest's record** | Chosen. The owner reads the flag only after a step has met damage, so the command cannot harm a healthy ingest, and it survives a failover. No marker remains, so the client writes its files again, at the same timestamps. |

## The gate

- **A write** looks for a gate after it has requested its latches, and an ingest waits for the requests that precede its gate. So the two need no common critical section, and a region without an ingest pays one atomic load.
- **A read** looks after it has run, at every gate that was closed since its start, and runs again if it used a record there. That covers reads of the cache too: a cached "absent" for one key and an ingested row for the next would be a partial ingest.
- **A scan that has outlived its range** cannot see later gates, and its way of recognizing later versions by timestamp fails for an ingest. It reads the range changes, which every ingest records for `migrate follow` anyway, and fails if one overlaps it.
- **A transition** waits for the gates while the region still serves. Closing first would have blocked the whole region for the ingest's duration.

## Wrong guesses and what was found

- **I meant to hold a latch request for the whole ingest**, as garbage collection does to delay a move. A reload of the lock table or a range deletion then waits for that request with all latches, and the ingest's steps wait behind it: a deadlock. Only single commits hold one.
- **A range deletion clears staged runs**, because it removes all runs that start in its span with one range clear. Each run's first value is therefore committed before the others, and the publication checks that it still exists. The file is then reported as missing, where TiKV's would survive. A prefix that does not contain the run's first key would avoid that, and cost the deletion its constant size.
- **The plan had a cursor** for the copy. Steps are idempotent under the gate, moves wait, and so only a crash repeats any. Runs need none, since each leaves the file's list in its own commit.
- **The plan had a limit on all staged bytes.** Files are ingested on other adapters than they were staged on, so it would need a shared counter. A client can fill the store with ordinary writes too, so there is only a limit for each file, and a TTL.
- **I expected TiKV's `key_only` to work.** With Titan, its default, the iterator returns empty values and every such request fails with `bad format parse write type error`. Without Titan it omits each key's newest version, which kvbridge copies.
- **`DuplicateDetect` with a start key outside the region ends the TiKV process.** My first comparison sent an empty one.
- **`DuplicateDetect` needs no read for each imported key.** A head shows whether its key has older records, so only those keys are searched.
- **PD repairs peers under `schedule=deny`**, although I had planned to stop all peer changes. That matters here: a client must reach every peer, so a dead one would stop the import for as long as it renews the label.
- **GET must not return a setting's temporary value.** A second tool would save the first one's pause and restore it as the permanent value.
- **The first benchmark wrote a file again after each `NotLeader`.** New TiKV regions had no leader for over 10 s, and the abandoned files filled the disk.

## Tests

`engine/ingest_test.go` injects a crash before and after each commit, a revoked fence, a lost reply and a late commit. It also has the races with reads, the key filter and its load, a range deletion, a close, a load, the collector and a second ingest. A seeded test compares versions that land above, between, below and on archived ones with a map, beside garbage collection and failovers. It found nothing: `PutRecord` already handled them. The injected bugs each remove one rule, and each is caught.

`importsst` has the same for whole clusters: the death of the staging adapter and of the owner, splits, moves, peer changes, expiry and bad input. The simulation and the history checker do not ingest.

## Not done

- Values above 4 KiB are written twice. Staging them as chunks would need a list of every chunk's key, and a way to notice that a range deletion has cleared some.
- A file that falls between existing keys blocks its span and its region's transitions while it is copied.
- Each attachment drops the region's cached heads.

## Speed beside TiKV

`go run ./bench/import --pd ADDRESSES` times four concurrent files with keys of 19 bytes, and then checks every row. These are alternated runs on new clusters on one quiet 32-core machine, each with three copies: FoundationDB 7.4.11 in the `tuned` layout, and TiKV v8.5.8. The time of a call is the median of the four files.

| Rows | MiB | kvbridge, MB/s | TiKV, MB/s | kvbridge's ingest call, ms | TiKV's |
|---|--:|---|---|---|---|
| Values of 1,000 bytes | 64 | 156, 168, 165 | 308, 308, 292 | 39, 50, 37 | 22, 22, 17 |
| Values of 1,000 bytes | 256 | 206, 238, 223 | 345, 375, 357 | 50, 44, 42 | 10, 37, 42 |
| Values of 8 bytes | 32 | 108, 105, 114 | 125, 134, 123 | 42, 40, 41 | 8, 7, 6 |
| Values of 27,000 bytes | 64 | 99, 101, 101 | 315, 333, 275 | 412, 404, 389 | 10, 15, 20 |

The runs last 0.2 to 1.5 s, so they do not show the rate that either store sustains on disk. With 8-byte values, 100 MB/s is 3.7 million rows a second. Such rows between existing keys (`--passes 2`) reached 38 to 41 MB/s on a busy machine, and blocked their span for 0.4 to 0.5 s.

An import raises `freight`'s p99 by about half at 74 to 92 MB/s. In one run of 8.5 s at 63 MB/s, the p99 of each second rose from between 26 and 36 ms to between 41 and 75 ms.
