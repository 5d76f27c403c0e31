# Backup and restore

**Decision.** The backup of a region is one engine read that takes the bulk window for each 256 KiB, and streams its two files to storage. `Download` only checks a file and keeps the request in memory. `MultiIngest` reads both column families, joins them, and stages the rows once, as an [import](import.md) does.

## Problem

BR is TiDB's backup tool, the only one that restores a single table, and a way to move data between the engines. Its files hold a row in two parts: the record in a `write` file, and a value above 255 bytes in a `default` file. A head needs both. BR downloads them in separate calls with different UUIDs, and to our knowledge one after the other, in any order. So a `Download` can neither build rows nor wait for its partner.

## Options for the restore

| When rows reach the store | Store writes of a long value | Reads of a file | Result |
|---|--:|--:|---|
| Each `Download` stages its family, and the ingest joins them | 2 | 1 | This was the plan. Not built: the store's writes limit an import, and its path that writes twice has [half the rate](import.md#speed-beside-tikv). It also needs a claim on which the other peers wait. |
| The `write` file's `Download` opens its sibling by name | 1 | 1 | Fails with encryption: only the other request has the sibling's IV. |
| Each peer copies the file to its disk, as on TiKV | 1 | 3 | Adapters have no disk. |
| **`Download` keeps the request, and the ingest reads both files** | 1 | 2 | Chosen |

Values above 4 KiB are written once more in every option, as in an import.

Each peer must return the first and the last selected key, which takes the index and at most three blocks. The owner also verifies every block's checksum, without decompressing it, so that damage is reported by `Download` as on TiKV. That is the second read.

The price is that `MultiIngest` is the long call, and that a restart between the two loses the download. The client then gets `StaleCommand`, as for any missing file. Credentials never reach the store.

## Options for the backup

| Option | Result |
|---|---|
| A read for each page, as `DuplicateDetect` does | Right for transactions, whose timestamp fixes the snapshot. But an ingest or a range deletion between two pages would be half in the backup, and raw rows have no timestamp. |
| **One read, which takes and releases the window for each page** | Chosen. The engine repeats a read that an ingest or deletion overlaps, and continues one through a move, so the backup needed no rule of its own. It only restarts its files. |
| Copy stored blocks | TiKV could not read them. |

An incremental backup scans all heads, and loads long values only for changed rows, one at a time. It does not skip unchanged runs, which record no timestamps.

## Storage

`aws-sdk-go-v2` was chosen over `minio-go` because a client made from `s3.Options` alone loads no configuration and has no credential chain. Its default HTTP client takes a proxy from the environment and follows some redirects, so it is replaced. Path-style URLs keep the host equal to the listed one; a last check compares each request's host anyway. Local paths go through `os.Root`.

## Speed

[A later section](#speed-beside-tikv) has the figures beside TiKV. Backups were 1.6 to 10 times as fast as TiKV's; why TiKV's were that slow was not examined. A restore runs at the rate of an import: as fast as TiKV's for index rows, about half for values of 1,000 bytes, and a fifth for 27 KB.

What stands in the way for 27 KB is the import's second write: frames are staged, read back and written as chunks, with the gate closed. A restore could skip the frames' write by staging chunks, for which [the import's entry](import.md#not-done) names the obstacle.

**The goal of keeping `freight`'s p99 is missed.** The bulk window bounds what is in flight, but not the rate, so bulk work still keeps something saturated. Here the files shared the store's disk. I tried two changes in one quiet run at 3,000 transactions a second, in which the p99 of a second without bulk work was 24 to 58 ms:

| Work | Staged part | Pause after each step, holding the window | MB/s | p99 of each second, ms |
|---|--:|---|--:|---|
| Backup | | None | 210 to 282 | 39, 42, 44, 36 |
| Backup | | Twice the step's time | 89 to 104 | 44, 38, 31, 28 |
| Restore | 512 KiB | None | 79 | 41 |
| Restore | 512 KiB | Three times | 33 | 54, 41, 35, 31 |
| Restore | 128 KiB | None | 178 | 46 |
| Restore | 128 KiB | Twice | 80 | 37, 26 |

Every variant lies within the noise of the baseline, so none was kept. The last is the candidate: it has today's rate with smaller commits. Deciding needs phases of a minute, and a second disk for the files.

## Wrong guesses and what was found

- **A restored Put can carry an overlapped rollback.** Staged as a finished head, it lacked the head's bound on rollbacks, so a delayed prewrite could have passed it. All rows read back correctly; only the store's checker noticed. Such rows now take the ordinary write path.
- **I expected `committed_locks` to apply to a backup.** TiKV's entry scanner ignores it and reports the lock, since it would not know the commit timestamp.
- **TiKV checks neither `cluster_id` nor the safe point.** A backup that garbage collection has passed succeeds there with rows missing. Here it fails, and the check follows the scan.
- **`kv.PrefixEnd` ends at `\xff`**, because store keys do. User keys do not, so the rewrite has its own successor.
- **A `Download` with the UUID of an ingested file** would have made the next ingest pass for a repetition, and restore nothing. It now removes that marker.
- **A repeated ingest after a restart** names a `default` file that the adapter has forgotten. `StaleCommand` would say "not applied" of applied rows, so a file's record notes that it was downloaded.
- **My first exchange without a rewrite restored over the source's own rows**, and so proved nothing. It now deletes them first.

## Tests

`internal/adapter/backup` stalls a backup's upload and meanwhile commits, moves and splits the region, ingests, deletes a range, or advances the safe point. It damages each file in six ways before and after its download, and moves and restarts the owner during an ingest. Seven injected bugs each remove one rule. The scripted comparison with TiKV matched in all 111 answers at its first complete run.

## Not done

- GCS and Azure, virtual-host addressing, and credentials other than the request's.
- `replica_read`. A follower could forward to the owner, but that would take no load from it.
- A raw key of 64 KiB or more, which only an atomic raw write can store, fails its backup.

## Speed beside TiKV

`go run ./bench/backup --pd ADDRESSES --directory DIR --prefixes HEX` times a backup with zstd and its restore under another prefix, and then checks every row. These are three alternated runs on new clusters on one quiet 32-core machine, whose disk also held the files. Each engine kept three copies: FoundationDB 7.4.11 in the `tuned` layout, and TiKV v8.5.8 from `make release`, with `--cores 11 --small-pools`. `bench/import` had just written each table into 8 regions. The figures are MB/s of keys and values.

| Values | MB | Backup: kvbridge | TiKV | Restore: kvbridge | TiKV |
|---|--:|---|---|---|---|
| 8 bytes | 67 | 266, 224, 218 | 27, 49, 40 | 199, 178, 160 | 166, 154, 148 |
| 1,000 bytes | 134 | 644, 477, 476 | 139, 198, 191 | 197, 173, 108 | 350, 315, 322 |
| 27,000 bytes | 67 | 545, 389, 341 | 204, 213, 215 | 56, 57, 56 | 275, 259, 263 |

The runs last 0.1 to 2.5 s and read from memory, so they do not show a sustained rate. S3 was not timed.

Both raise the latency of transactions. These are three runs beside `freight` at 3,000 transactions a second on 200,000 rows, with 168 MB of 1,000-byte values. Each phase lasted 2 to 4 s, and no transaction failed. A request's `rate_limit`, and `SetDownloadSpeedLimit`, slow either down.

| Beside `freight` | MB/s | `freight`'s p99 of each second, ms |
|---|---|---|
| Nothing, before; after | | 20 to 41; 25 to 57 |
| Backups | 243 to 603 | 40 to 70 |
| A restore | 85, 60, 85 | 44 to 48 |
| An import | 78, 74, 92 | 34 to 59 |

## Clients that were run

| Client | Against | Result |
|---|---|---|
| Scripted requests for every served call of ImportSST | TiKV v8.5.8 and kvbridge | 107 equal answers, which CI compares with a recording, and the listed differences |
| TiKV's Java client 3.3.5, unchanged: `KVClient.ingest` and `RawKVClient.ingest` of 50,000 rows | kvbridge's processes on FoundationDB and on the stand-in store | Every row was read back. `KVClient.ingest` also ran beside moves and `SIGKILL` of the owner; the program repeats a round that the client gives up. |
| Scripted requests to Backup and `Download` | TiKV v8.5.8 and kvbridge | 111 equal answers, which CI compares with a recording, and the listed differences |
| The project's own backup client, which follows BR's documentation and writes no `backupmeta` | TiKV v8.5.8 and kvbridge, with a directory and with SeaweedFS 4.18 as S3 | Each engine restored the other's full, incremental and raw backups with equal checksums, also encrypted ones. Amazon's S3 and HTTPS were not run. |
| The same client | kvbridge's processes on FoundationDB | Full and incremental backups of running `freight` were restored with equal checksums, beside splits, moves and `SIGKILL` of adapters. |
| PD's HTTP client: schedule settings with a TTL, and label rules | kvbridge | As PD's source describes them |
