# The commit log

## Problem

On FoundationDB each command of 4bdd5e7 wrote its keys in place. A `freight` transaction was 9.5 mutations and 2.2 KB, and over 100 KB of page writes on three copies. Each read also waited for storage to apply the owner's latest commit.

## Design

A group commit writes one log record. An overlay holds what the tables lack, and a background sweep writes it in key order. The first plan had more parts than the result.

| Question | First plan | Built | Why |
|---|---|---|---|
| How does a successor find the logs of a region? | A chain of logs in the region's record | It reads every revoked log, copies the region's final values into its own, and writes an adoption key | Two logs then hold only equal values for a key, so they need no order. The topology does not change. The price is that a first load waits for every revoked log, related or not. |
| How does replay skip a region that has moved? | A start position in that chain | A checkpoint's last step logs a floor for its stream | The same floor halves what a successor copies. |
| How is a direct bulk write kept from being overwritten? | It logs its position | It goes through the log if the overlay has any of its keys | An import logs nothing. Released locks leave the overlay at once, so a set of their hashes stands in for them. |
| Does a split keep its overlay? | Yes | No: every transition checkpoints first | One overlay for each range, and a stream never spans two regions. It adds one commit to the pause. |
| May a scan outlive a move? | It merges the log or fails | It reads the bare tables, which checkpoints write in the order history, heads, locks | A long scan must not starve under a move every second. |
| How fast does the sweep run? | An even rate | The logged rate times the fourth power of the log's fill | The ratio of checkpointed to logged bytes depends on the traffic, so no fixed factor fits. |

Sequence numbers count bytes, so the log's length is a subtraction. Records are spread over 8 key ranges and compressed with MinLZ; S2 was the first choice and is deprecated.

A cache for range reads came almost free. The overlay holds every change since the last checkpoint, so a page of the tables stays valid until the next one.

## Races

`internal/adapter/engine/mutation_test.go` removes each rule and names the test that then fails. The frozen old binary is tested in `ops/upgrade` and by a rolling upgrade from the released binary.

## What was wrong

| Found by | Bug |
|---|---|
| The engine's property test | Reloading a spilled lock table read the bare tables. |
| The simulation, in 4 of 200 seeds | A read at the latest version saw an unpublished head, and looked for its history at an older version. A region's read versions now never decrease. |
| A second model's review, after 2,400 clean seeds | A paused read of a closed range cached an old head over its successor's new one, which could lose an update. |
| The same | Garbage collection removed a Delete before the archived Put below it; a concurrent read, and a checkpoint's order, could expose that Put too. |
| The same | A scan with spilled locks could use a cached page of another version. |
| The same | The change feed could omit a commit when its lock scan outlived a hand-over. |
| A third review | Two in [the archive](history-archive.md#what-failed) and one in [the witnesses](lock-witnesses.md). The checkpointer also exited silently after a commit that the store refused as invalid, and adoption ignored the log's bound. |
| A fourth review | A batch get without a fixed timestamp could read between two steps of a write above 1 MiB, and a raw scan could straddle a write with an unknown outcome. Both are older than the log. |
| The same | A read that overlapped a range deletion followed its old head past the cleared history table to a superseded version in the archive. It now repeats. A scan that has outlived a move cannot see the new owner's deletion, and is left as it is: TiKV's deletion drops files under running reads too. |
| The preempting simulation, seed 518 | One adapter deleted an adopted log while another was between two parts of a record. The reader reported corruption, although nothing was lost. It now checks that the log still exists. |

The wrong guess was that a clean simulation meant much for races of a few instructions: virtual time does not preempt a goroutine between two memory operations.

## Gains

FoundationDB, 5 million rows, garbage collection every 10 s, 768 sessions in a closed loop, on a machine where 4bdd5e7 has a p99 of 67 to 111 ms at 2,000 a second. On another machine of the same size it had 29 ms.

| Build | Transactions a second | Storage CPU, ms | Storage KB | Mutations |
|---|---|---|---|---|
| 4bdd5e7 | 2,626, 2,616, 4,157 | 2.06, 2.04, 1.32 | 64, 59, 41 | 9.7 |
| All other changes, with `--commit-log-mib 0` | 2,415 | 2.16 | 72 | 10.3 |
| With the log | 8,810, 8,901, 9,422 | 0.59, 0.57, 0.53 | 22, 23, 22 | 3.2 |

So the archive and the scan cache gain nothing without the log. The scan cache answered about 7,000 pages in 10 s of one adapter at 2,300 transactions a second, which make about 10,000 scans.

Single runs at 6,000 or 7,000 a second:

| Change | Effect | Kept |
|---|---|---|
| One FoundationDB transaction for all reads of a version | Adapter CPU 1.26 to 1.22 ms, which is within the noise; `cgocall` 16% of an earlier profile with more commits, 9% afterwards | Yes |
| `--commit-interval 4ms` | 0.12 commits a transaction, against about 0.25; log CPU 0.21 to 0.19 ms; no clear change of p99 | As an interval of a third of the commit latency |
| 3 Go threads and one client thread for each adapter | Adapter CPU 1.43 to 1.32 ms; p99 107 to 174 ms | No |
| Every process pinned | 8,014 of 12,000 a second, against 11,656 | No |
| Filling the record cache from the key filter's pages | Not built. It would warm 5 million rows for the length of a benchmark, and do nothing for 8 TB. | |

The target of 12,000 a second at a p99 of 50 ms was missed. The adapters used 7.3 cores at 3,000 a second and 10 at 11,656, so most of their cost on this machine is wake-ups and not work. The p99 of read-only transactions is 50 to 60 ms at 6,000 a second, which points at reads that wait for a storage process; that was not traced.

## A second machine, with TiKV beside it

The ratio of 3.3 above did not repeat. That series had both builds on one FoundationDB cluster. Here each had its own, and TiKV had [small thread pools](tikv-reference.md) and 5 GiB of cache a node. The host was slow: a pipe's round trip took 83 to 92 µs. `3c5d87f`, 5 million rows, garbage collection, three alternated rounds of 8 to 12 s:

| | FoundationDB | 4bdd5e7 on it | TiKV |
|---|---|---|---|
| Closed loop, 768 sessions | 8,222, 7,430, 9,008 | 5,880, 6,278, 6,044 | 8,882, 9,311, 9,120 |
| p99 there, ms | 256, 305, 217 | 762, 649, 684 | 231, 225, 226 |
| Server CPU there, ms | 1.76, 1.75, 1.64 | 2.42, 2.30, 2.50 | 1.46, 1.54, 1.49 |
| Highest rate at a p99 of 50 ms, in steps of 1,000 | 1,000, none, 1,000 | 1,000, none, 1,000 | 3,000, 2,000, 4,000 |
| p99 at 2,500 a second, ms | 53, 56, 216 | 99, 58, 69 | |
| `bill`'s p50 there, ms | 34, 33, 35 | 49, 42, 38 | |
| Storage KB a transaction there | 20, 29, 23 | 52, 47, 50 | |
| Closed loop, `--mix month-end` | 9,015, 8,379, 8,229 | 4,785, 4,616, 4,336 | |
| Closed loop, `--range-reads coprocessor` | 9,299, 9,748, 9,271 | 6,365, 6,048, 6,722 | |

An hour earlier, on `a314e3b`, both builds shared one FoundationDB on a nearly full disk: 5,913, 6,603 and 7,784 against 5,089, 5,644 and 5,391, and no rate held 50 ms. TiKV then had 7,226, 7,169 and 8,620, and held 50 ms at 3,000, 3,000 and 4,500. The stand-in had 13,116, 12,065 and 18,016, and held it at 7,000, 9,000 and 10,000.

The first comparison with TiKV, with its default thread pools and 1 million rows, had shown kvbridge on FoundationDB 1.7 times as fast. That lead came from TiKV's set-up.

Single runs without a gain: busy loops that keep idle cores awake (half the rate), transparent huge pages (8% less adapter CPU, the same rate), fewer generator threads, the client's knobs for a second read request, and fixed commit intervals of 1.5 and 4 ms. Pinning gained 9%.

## Each part alone

A noisy 8-core machine, 500,000 rows, 256 sessions in a closed loop, three alternated rounds:

| Build | FoundationDB's layout | Transactions a second | Storage CPU, ms | Storage KB |
|---|---|---|---|---|
| 4bdd5e7 | stock | 1,963, 1,918, 2,347 | 1.51, 1.24, 1.22 | 111, 92, 106 |
| 4bdd5e7 | tuned | 2,497, 2,230, 1,584 | 1.30, 1.38, 1.95 | 82, 90, 110 |
| With the log | stock | 2,698, 2,787, 2,237 | 0.79, 0.57, 0.69 | 57, 40, 39 |
| With the log | tuned | 2,418, 4,176, 2,443 | 0.71, 0.39, 0.75 | 37, 24, 43 |
| Without the scan cache | tuned | 2,196, 3,081, 2,654 | | |
| Without the archive | tuned | 2,475, 2,554, 2,252 | | 49, 40, 49 |
| Without the log | tuned | 1,907, 2,356, 2,014 | 1.46, 1.25, 1.55 | 77, 74, 83 |

The code halves storage's CPU and bytes. The layout saves about a tenth of the bytes, and no rate that this noise lets through. The scan cache lowers the store reads of a transaction from 0.59-0.71 to 0.37-0.40.

## The tail is the disk

A third, faster machine. At 8,000 a second a second's p99 was 24 to 40 ms until the first checkpoints, and then 33 to 90 ms, with or without garbage collection. Store commits and witness syncs both slowed down, and they share only the disk. It takes 50,000 to 76,000 writes a second, and each sync waits behind storage's pages.

The earlier guesses, CPU and reads that wait for a storage process, were wrong for this machine. Each row is one run after a restart of FoundationDB:

| FoundationDB's knobs | Garbage collection | Committed of 8,000 | p99, ms | A commit's p99, at most, ms | A witness's | Disk writes a second; their wait, ms |
|---|---|--:|--:|--:|--:|---|
| Shipped: 64 disk requests in flight | no, 15 s | 8,033 | 103 | 51 | 32 | 53,000; 1.5 |
| `max_outstanding` 4 | no, 15 s | 8,005 | 43 | 13 | 4 | 50,000; 0.2 |
| The same, storage commit every 0.5 s | no, 15 s | 6,436 | 4,067 | 410 | 8 | 48,000; 0.2 |
| Storage commit every 25 ms | no, 15 s | 8,040 | 97 | 26 | 16 | 64,000; 1.0 |
| `max_outstanding` 10 | yes, 40 s | 5,553 | 16,065 | 819 | 8 | 60,000; 0.3 |
| The same, a cleanup window of 1 GiB, updated pages stay cached | yes, 40 s | 7,570 | 2,564 | 102 | 16 | 44,000; 0.7 |
| Only that window and cache | yes, 40 s | 7,979 | 100 | 51 | 32 | 76,000; 1.3 |

A short queue shows the cause, and is no fix: storage falls behind, and a read that misses the cache waits behind all of a commit's writes (p99.9 above 400 ms in the second row). No knob was kept. A disk of their own for logs and witnesses removes the sharing, and this machine has one disk.

Fewer page writes need another design. A sweep lasts about 15 s, in which few of a million shipments share a page, so each updated row costs one on each copy. Rows would have to stay in sorted runs that are merged later, as in TiKV's RocksDB, which writes 11 KB a transaction against 24 to 44. FoundationDB's own RocksDB engine [saved a quarter of the bytes](foundationdb-configuration.md); it was not run on this machine.

Every probe of the search, in order, as thousands a second and the p99 in ms. Each lasted 8 s:

| Servers | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| 9d2ace5 | 6: 48, 7: 33, 9: 52, 8: 81 | 6: 45, 7: 114 | 6: 53, 5: 31 |
| 4bdd5e7 | 4: 71, 3: 61, 1: 48, 2: 45 | 4: 62, 3: 70, 1: 45, 2: 35 | 4: 100, 3: 54, 1: 60 |
| TiKV | 11: 40, 12: 42, 14: 126, 13: 182 | 11: 46, 12: 123 | 11: 76, 10: 74, 8: 40, 9: 40 |

## On the stand-in

Three alternated closed-loop runs with 1 million rows gave a median of 14,520 a second, against 14,855 for 4bdd5e7 and 14,174 without witnesses. The ranges overlap, and the median CPU is 7% higher.

On a faster machine, pinned, with 5 million rows and 20,000 a second offered, one run of 20 s each:

| Build | Committed | p99 ms | Server CPU ms | Steal % |
|---|---|---|---|---|
| Defaults | 16,428 | 5,636 | 0.661 | 16.7 |
| 4bdd5e7 | 19,983 | 56 | 0.612 | 2.1 |
| `--commit-log-mib 0` | 19,971 | 97 | 0.626 | 5.5 |
| `--lock-witnesses never` | 20,064 | 106 | 0.624 | 1.5 |

An earlier series had 28 to 43% steal time and committed 4,720 to 12,826 in no useful order. [Later runs](stand-in-rate.md) confirmed the worse p99 at the stand-in's peak.
