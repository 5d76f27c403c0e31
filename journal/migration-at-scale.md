# Migration at scale

**Problem.** In an operator's trial, `migrate copy` took 2.7 times as long as TiKV's import of the same rows, on one machine only. From TiKV, the cut-over paused writes for a whole comparison. A raw region bound was reported after five minutes. [The first design](migration.md) stays for everything after the snapshot.

Unless a line says otherwise, the figures are from `bench/import/migrate.sh` on a **busy** 32-core machine (load average 80 to 240), with the data in memory. Trust the CPU times and bytes more than the seconds.

## Ingest

Each source region is streamed into files of up to 96 MiB, page by page, so the tool holds one page for each range and a retry reads the source again. All rows get one commit timestamp, which the state stores. A repeated ingest then replaces each record with itself. kvbridge gets a file once, since its peers share the store; TiKV gets it on each peer.

| 2.1 million keys of `freight`, 452 MB | TiKV's import, s | `copy`, s | Time of all ranges in splits, s |
|---|--:|--:|--:|
| Each range splits and scatters its own region | 28.4 | 8.6 | about 40 |
| 64 ranges are split at once, and client-go scatters them | 20.8 | 7.6 | about 25 |
| **The same, with one `ScatterRegions` call** | 18.5 | 2.8 | under 4 |

These are single runs, and the machine became less busy between them. I blamed epoch conflicts among the splits. Most of the time was client-go's scatter, which moves one region at a time: 740 ms for a batch, against 42 to 141 ms.

With TiKV as the target, the first batch took the whole timeout of 10 s in two runs, probably for elections. Ranges therefore split one at a time there.

The last run took 5 s of CPU in the tool, 3 in TiKV, 6 in the adapters and 6 in FoundationDB. The adapters' profile has no peak.

**Ingest lost on long values**, which are most of the customer's bytes. An adapter stages them and then copies them, while a prewrite stores them once.

| 12,000 rows of 27 KB | Seconds | CPU of the adapters and FoundationDB, s |
|---|---|---|
| Transactions, before this work | 7.9, 9.2, 7.5 | 27, 28, 25 |
| Ingest | 12.6, 12.8 | 41, 44 |
| **Transactions where a file's first 256 KiB are mostly long values** | 7.3 | 25 |

TiKV imported those rows in 17 to 19 s. Staging a long value as its final chunks would make ingest the only path, but it [changes the stored format](import.md#not-done). Transactions are needed anyway: for repairs, for format 2, and for a TiKV region with a peer down, which cannot ingest until PD replaces the peer. With one of three TiKV nodes killed, a copy of 141 ranges took 170 s while each range tried for 15 s, and 67 s once only the first did. Both compared equal.

## A late ingest

A transaction checks its ownership between its two phases. An ingest has one phase. A paused process could therefore ingest a row that a repair has since found absent on both sides, or one whose deletion was already collected.

| Option | Result |
|---|---|
| A deadline, or the file's life of one hour | Not built: a hidden pause defeats a clock, and TiKV has no such limit. |
| A fence in the adapters | Not built: the target can be TiKV. |
| **Split each region in which a file may be pending** | Both servers ingest a file only at the epoch for which it was written. The process checks its ownership between writing and ingesting, so a revocation followed by a split excludes it. |

The split follows a revoked assignment, a `release`, and a request without an answer. A region that has no short key to split at is never ingested into.

My first test of the lost request passed without the fence. It removed the row with a range deletion, which also clears staged files.

## Several machines

| Option | Result |
|---|---|
| Key ranges from the operator | Not built: they need to know the data, and a dead machine's range waits for them. |
| An etcd key and a lease for each range | Not built: 85,000 keys for 8 TB, and the revocation must be atomic with the record of what to fence. |
| **Assignments in the one state key** | Each process makes one compare-and-swap at a time, for its heartbeat, its finished parts and its next ranges. 300 MB/s is about three ranges a second. |

A second `copy` without `--join` still replaces the first, as documented earlier. Only processes on one machine were run.

## Checksums

TiKV computes one checksum of arbitrary rows: an XOR of CRC-64s. The same missed update in two rows of equal length cancels in it, and so do two exchanged values.

| Option | Result |
|---|---|
| One checksum for each region | Not built: it misses an `UPDATE` of a status column in an even number of rows. |
| Checksums of g random groups of keys | Not built: it misses such a pair once in g times. |
| A stronger hash in the adapters | Not built: one side is TiKV. |
| **A scan of keys, and one checksum for each row**, as 64 batched tasks of a request | Nothing can cancel. A task that meets a lock or an error becomes an ordinary read. |

| `compare` of 12,000 rows of 27 KB | Seconds | CPU of all processes, s | Network, MB |
|---|---|---|---|
| Values | 1.35, 1.34 | 4.0, 4.0 | 652, 652 |
| Checksums | 1.38, 1.22 | 3.9, 3.8 | 70, 79 |

I expected less CPU, but a task costs about as much as moving 27 KB over loopback. The gain is the network, which bounds a comparison between machines: 16 TB would take nine hours into one machine at 500 MB/s. Most of the remaining bytes are each range's first page, which has values. The threshold of 8 KiB is an estimate.

## The estimate

Counting finished ranges gives nothing until the first ends, and is wrong while empty regions finish first. PD's region sizes count old versions and compressed bytes. The source therefore checksums up to 64 random regions, which returns their exact size. In a copy of 20 s by two processes, the estimate was within 7 s of the end from the ninth second on.

## A pause that does not grow

`--defer-compare` keeps every check of the default that takes constant time, requires an earlier comparison, and compares the cut-over's own snapshots afterwards. The pause was 2.0 s to TiKV for 850,000 keys. It was 4.3 s from TiKV for 245,000, with the stop and start of the load.

- The snapshots need service safe points of their own, because the reverse `follow` advances the migration's.
- **I first thought that a running reverse `follow` was the way back.** After a failed comparison it is not: the reverse cut-over finds the same difference, and its message advises `copy --repair`, which would delete the very rows that only TiKV has. That repair is now refused, and the return compares nothing, and says so.
- Repairing the target in place was not built: the application has since read the wrong rows.

## Permanent errors

client-go reports most outages and refusals as plain text. Treating every unknown error as permanent would end a `follow` of days at an unfamiliar outage. So only known refusals end a command, after three in a row, since a node that shuts down can send one. An unknown permanent error still takes five minutes.

## What was not deleted

The snapshot's pool of writes is gone. `--reuse-compare` stays because release 0.4.0 documents it. The interceptors stay because `follow` and repairs read and write through client-go.
