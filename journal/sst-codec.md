# SST codec

## Problem

`Backup`, `Download` and `Upload` exchange RocksDB tables with TiKV and its tools. A backup must restore on either engine.
TiKV ingests a downloaded file unchanged when no key is rewritten, and an ingest that RocksDB refuses ends the process on every replica.
In the other direction a file comes from a bucket, so it can be truncated, damaged or hostile.

## Options

| Option | Result |
|---|---|
| Pebble v2.1.7's `sstable`, which the module already has | In earlier trials it panicked on LZ4, TiKV's default for a backup, and its files crashed all three TiKV nodes with `External file version not found`. It stays as a second reader in the tests. |
| Pebble v1.1.5 | In the same trials TiKV ingested its files, but its size estimate then failed. |
| RocksDB through cgo | Not tried: the default build has no cgo. |
| Our own codec on `klauspost/compress`, `pierrec/lz4`, `cespare/xxhash` and `zeebo/xxh3` | Chosen: about 1,000 lines for tables and 600 for records. |

## Format

`internal/format/sst` converts records, and its package `blocktable` is the table codec. [Backup and restore](backup.md) use them.

### Tables

| Part | Written | Read |
|---|---|---|
| Format version | 2, TiKV's default | 2 to 5 |
| Checksum | CRC-32C | CRC-32C, xxHash64 and XXH3 |
| Compression | None, Snappy, LZ4 or zstd | The same, without a dictionary |
| Index | One binary search block | The same |
| Entries | Values and tombstones | The same; no range deletions or merge operands |
| Filter | None | Ignored |
| Properties | RocksDB's for ingestion, `tikv.range_index`, and TiKV's version statistics in a `write` file | |

Any other feature gives `ErrUnsupported`, as do TiKV's checksum settings `no` and `xxhash`. A truncated or damaged file gives
`ErrCorrupt` when the damage is reached, so a caller publishes nothing before the iterator has ended without an error.
No error contains a key or a value.

A key has at most 64 KiB, and a block at most `MaxBlockBytes` (32 MiB), stored or uncompressed; more gives `ErrTooLarge`.
A reader holds the index and the properties, and an iterator or a writer one data block in both forms. A writer also holds its index.

### Records

| File | Key | Value |
|---|---|---|
| `write` | `z`, the memcomparable key, the inverted big-endian `commit_ts` | `P`, `D`, `L` or `R`, the varint `start_ts`, then optional fields |
| `default` | The same with `start_ts` | A Put's value above 255 bytes |
| Raw, API version 1 | `z` and the key | The value, or a tombstone |

The optional fields are `v` (a value of up to 255 bytes), `R` (an overlapped rollback), `F` (`gc_fence`), `l` (the last change) and `S` (`txn_source`).

A Put whose long value is absent gives `ErrValueMissing`. The long values of one key must have the same order by `start_ts` as by `commit_ts`,
which holds for all files of `Backup` and `Write`. A row counts in the checksum of the file that holds its value.

## Decisions

**Read format versions 2 to 5 and three checksum types.** The plan was version 2 with CRC-32C alone. But a ribbon filter requires version 5,
and a backup inherits the cluster's table options, so such a user's backups would be unreadable. The cost was two flags in the index cursor.
I also wrote the decoder for delta-encoded index handles, and deleted it: every index entry of TiKV is a restart point, so no real file could test it.
Files without checksums are refused. The footer has no checksum before version 6, so one flipped bit there would otherwise turn verification off.

**Ignore the restart offsets when reading.** A seek through them and a scan are two parsers, which a crafted block can make disagree.
A seek scans one data block. The index is verified once, and that pass collects the entries that a binary search may start from.

**Compare each key with the index.** A block's checksum does not cover its offset, so a block that was copied over another of the same length
passes it. Keys must ascend and lie between the block's separators, blocks must be contiguous, and a full scan must match the entry count.
A valid block from another file with the same length and key range still passes; only the backup's SHA-256 detects that.

**Join the two column families forwards only.** Long values are sorted by `start_ts` and records by `commit_ts`. The orders can differ within a key
after pessimistic transactions. A backward seek would let a file cost one block for each record, and a writer would have to buffer a key's values.
`Backup` writes one version of a key, and `Write` uses one timestamp for both, so such files are refused. Compacted log backups would need more.

**Drop `gc_fence`.** I expected that a faithful codec must keep it. A Put gets one when a rollback overlaps it and a newer version exists.
TiKV's backup copies the Put with its fence and without the newer version, and after the restore TiKV answers `not_found` from the fence's timestamp on.
`checkFencedPut` in `test/reference` shows this on v8.5.8, and that the row stays visible in our file.

**Write TiKV's properties.** Without `tikv.range_index`, the search for a region's middle key failed with `key not found`. The version statistics
are optional, but garbage collection and incremental scans use them. Both equal TiKV's, byte for byte, for the same entries.
No Bloom filter is written, so a point read on TiKV probes an unchanged file until it is compacted. That cost was not measured.

**Shorten and prefix-compress the index.** With whole last keys, 8 KiB keys would make the index a quarter of the file, and it must fit in one block.

## Speed

`BenchmarkVersions`, in MB/s of user keys and values, on one core and in memory. Keys have 19 bytes. Writing includes the CRC-64 of each row.
These are medians of three runs, with the worst in brackets, on a **busy** 32-core machine (load 26 to 48). They show the order of magnitude only.

| Value bytes | | None | Snappy | LZ4 | zstd, fastest | zstd 3 |
|--:|---|--:|--:|--:|--:|--:|
| 8 | Write | 153 (125) | 124 (105) | 117 (108) | 79 (68) | 69 (67) |
| | Read | 254 (181) | 223 (185) | 234 (217) | 160 (135) | 170 (168) |
| 200 | Write | 632 (630) | 283 (279) | 271 (263) | 141 (140) | 104 (100) |
| | Read | 1,464 (1,448) | 799 (740) | 1,160 (1,106) | 540 (537) | 524 (453) |
| | File / rows | 1.10 | 0.60 | 0.58 | 0.40 | 0.40 |
| 1,000 | Write | 913 (791) | 347 (338) | 312 (268) | 134 (130) | 117 (113) |
| | Read | 2,861 (2,398) | 1,041 (1,024) | 1,589 (1,251) | 595 (571) | 674 (638) |
| 27,000 | Write | 1,075 (1,009) | 362 (354) | 336 (317) | 158 (155) | 102 (101) |
| | Read | 7,112 (4,312) | 1,270 (1,215) | 2,312 (2,273) | 908 (856) | 962 (777) |
| | File / rows | 1.00 | 0.51 | 0.49 | 0.32 | 0.32 |

A restore reads. One core exceeds the import target of 300 MB/s from 200-byte values on, and needs a second for index-sized rows,
where it reads 6 to 9 million rows a second. A backup with zstd needs two to four cores for that rate. Regions are independent files,
so the codec has no concurrency of its own.

Level 3 made no file smaller by more than 1% and was slower, so level 0 selects the fastest encoder, although it means 3 to TiKV.

| Block size, with zstd and 200-byte values | Write | Read | File / rows |
|---|--:|--:|--:|
| 4 KiB | 105 | 286 | 0.53 |
| 32 KiB, as in TiKV (chosen) | 131 | 526 | 0.40 |
| 128 KiB | 134 | 557 | 0.34 |

128 KiB gives 15% smaller files. But TiKV serves an ingested file as it is, and would decompress four times as much for each point read.

## Tests

```sh
go test ./internal/format/sst/...                      # includes files that TiKV v8.5.8 wrote
go test ./test/reference -run SSTFiles                 # both directions; needs tikv-server on PATH
go test ./test/reference -run SSTFiles -record-sst     # also rewrites those files
go test ./internal/format/sst -run '^$' -bench . -cpu 1
```

Thirteen bugs were injected once, and the tests caught twelve. Restart offsets that were all 0 passed, even in Pebble, whose seeks
merely became scans. They now have a test of their own. TiKV's `MvccGetByKey` never shows a record's last change, so the comparison reads it from the next lock.
