# The independent check of format 3 and the operator's tools

Someone who wrote none of the adapter, `migrate` or `restore` checked them against the promises. No run here lost data or gave a wrong answer, but CI found [one wrong answer](#what-these-runs-missed) in the same code. The 32 cores were shared, at load averages from 20 to 600, so no time here is a figure.

## What covers each promise

| Promise | Check |
|---|---|
| An acknowledged commit is durable; a read is exact; a transaction has one final state; snapshot isolation; increasing timestamps; durable locks; the change feed | The history checker, in the fault suite and the simulation |
| The model's answers, and TiKV's | Replays, and the linearizability of each key's history |
| A command is atomic beyond the store's limits; locks last minutes; expired locks stall nobody; waiters are fair | `large-transaction`, `long-locks`, `lock-storm` and `hot-account` under faults, here at small sizes |
| Splits, moves and single faults fail no transaction; a node with a bad disk catches up; failover with witnesses | The fault suite |
| A hidden pause or a step of the wall clock changes no answer | `test/faults/hiddenpause`, which is new |
| Bounded memory, a full disk, TLS, etcd's data, a restored store's identity | Their packages' tests, and the scripts of earlier bugs |
| A restore to a timestamp is exact; a migration's target equals its source | The trials below |
| 40 front ends, 8 TB and 15,000 transactions a second; an unchanged TiDB | Nothing here |

Backups with BR and a flashback still have not run beside faults. Shared locks, raw commands and the coprocessor are in no recorded history.

## Hidden pauses

`freeze` is visible to the lease's clock. An earlier overlay hid it from `clock.Now`, but not from Go's timers. The new build replaces `clock_gettime` for the Go runtime, FoundationDB's client and the lease. The fault adds the pause to an offset while the process is stopped. A time namespace cannot do that, because its offsets are fixed once a process has entered.

**A wrong guess: that the history checker would notice a deposed adapter's stale read.** With `--trust-clock`, which allows one, nine hidden pauses gave no violation (seed 1002). All its clients wait for the paused adapter, so probably nobody overwrote that adapter's keys in time. A pass of the suite therefore says little about stale reads.

`TestDeposedNodesGiveNoOutdatedAnswer` overwrites a key through a new client during the pause, and leaves two gets and a timestamp request in the paused nodes' sockets.

| Nodes, on FoundationDB | Pauses | With a stale read | With an old timestamp |
|---|--:|--:|--:|
| Defaults, on 9a5efff3, c93ae356 and 708b019c | 18 | 0 | 0 |
| `--trust-clock` | 6 | 6 | 3, which is every pause of the placement leader |

## The prewrite's skipped read

That shortcut starts after a minute of ownership, and a simulation lasts ten seconds. `MaxStartTSLead` is now a setting, and three seeds in four use 1 ms. Both injected bugs below are inside the shortcut, so finding them shows that it runs.

| Injected bug | First failing seed |
|---|---|
| It ignores an earlier owner's records. | 10, as a write conflict |
| It ignores its own engine's records. | 150, as a second final state |

Only the first is in CI. The second took a minute, and has a deterministic test.

## Fault suites

`fault-suite --rate 300 --rows 50000 --replica-reads` ran on FoundationDB 7.4.11 with two copies, on the machine's disk, with partitions and delayed requests, for 60 to 150 s. Its external faults kill or freeze one of FoundationDB's processes, kill all of them, or hide a pause. No run had a failed transaction, a violation or a problem in the final `check`.

"Cold" is `--cache-mib=1 --commit-log-mib=1 --lock-witnesses=always`. "Short lead" is a build with `MaxStartTSLead` at 1 ms.

| Commit | Seed | Variant | Faults | Hidden pauses among them | Commits | Recorded transactions | Delayed requests |
|---|--:|---|--:|--:|--:|--:|--:|
| 9a5efff3 | 1001 | | 6 | 6 | 19,130 | 3,315 | 1,094 |
| 9a5efff3 | 1002 | `--trust-clock` | 9 | 9 | 18,851 | 2,878 | 1,081 |
| 9a5efff3 | 1003 | | 14 | 0 | 46,084 | 4,257 | 1,538 |
| 9a5efff3 | 1004 | Cold; witnesses with an adapter | 14 | 4 | 45,728 | 5,056 | 1,664 |
| 11796fff | 1005 | Short lead; 1 MiB of cache; 30 waiters | 15 | 1 | 49,790 | 6,476 | 2,196 |
| c93ae356 | 2001 | | 18 | 0 | 46,488 | 10,690 | 3,409 |
| c93ae356 | 2002 | Cold; short lead; witnesses with an adapter | 18 | 5 | 46,031 | 9,745 | 3,031 |
| c93ae356 | 2003 | `pair` and `link` | 21 | 0 | 45,777 | 10,079 | 3,195 |
| c93ae356 | 2004 | Short lead; locks held for 135 s | 18 | 1 | 46,176 | 6,775 | 2,245 |
| c93ae356 | 2006 | 30,000 expired locks | 11 | 0 | 28,300 | 5,548 | 1,814 |
| c93ae356 | 2007 | 20 MB in one transaction | 19 | 0 | 18,869 | 3,465 | 1,062 |
| 708b019c | 3001 | | 16 | 0 | 45,864 | 9,502 | 3,086 |
| 708b019c | 3002 | Cold; short lead; witnesses with an adapter | 18 | 6 | 45,879 | 8,249 | 2,688 |
| 708b019c | 3003 | `pair`, `link` and `kill`; 50 waiters | 18 | 0 | 52,039 | 8,626 | 2,791 |
| 708b019c | 3004 | Short lead; locks held for 135 s | 19 | 0 | 45,993 | 6,900 | 2,202 |
| 708b019c | 3005 | Short lead; 1 MiB of cache | 17 | 2 | 45,587 | 9,898 | 3,247 |

Seed 2004 ran twice. The first run kept `--hold` at its default of ten minutes, and was stopped after four without a result. In the second the longest transaction took 37 s. It met a crash of all nodes and three faults of the placement leader, 2 s apart, and other work filled the disk for some seconds among them. The suite lists a transaction under the fault in which it ends, so a long one can appear under a harmless fault.

## What these runs missed

CI's simulation found [an old value of zeros in the change feed](bugs/zeros-after-a-failed-chunk-read.md), with seed 139. That seed had passed here once, among seeds 1 to 200: it failed in only 4 of 200 runs. No suite showed it either. It needs a failed store read inside a lock grant, so one pass of a seed proves little.

The fix was read, with every caller of its loader. With it, 200 runs of seed 139 passed, and so did the 1,200 seeds from 70000.

## Replays

| Cluster | First seeds | Commands | Abandoned sections | Mismatches |
|---|---|--:|--:|--:|
| TiKV v8.5.8, with durable and with in-memory locks | 9101250, 9102500 | 33,835 | 4 | 0 |
| 9a5efff3 on FoundationDB, with 1 MiB of cache | 9101250 | 33,763 | 6 | 0 |

## Trials of the tools

Each ran on 11796fff and on c93ae356.

- **`restore --timestamp`**, under another prefix, to two instants that were each 0.5 s after an adapter's kill, beside `freight` and the history checker. All 122,000 to 127,000 keys equalled the source's at that timestamp. As a control, the two restored states differed in over 7,000 keys.
- **`migrate` from TiKV** under load, with three processes. One was paused until `follow` ran, the other two and an adapter were killed. Both the comparison and the deferred one found all of over 320,000 keys equal.

An earlier restore trial, on 90ddfff0, showed 358 and 445 surplus keys. Its history checker had deleted its key ranges on the source, which also removes their past, and `restore-range` accepted that source. fccda8ba refuses it. The surplus keys were not listed, but vanished from the trial with that deletion.

## The scripts of earlier bugs

All 101 ran on 9a5efff3, the four of fair locking three times each, and 23 of `migrate` and the operator's commands again on 11796fff. None showed a bug. Nine did not pass as written:

| Scripts | Cause | Afterwards |
|---|---|---|
| 3 | They mix this release with 4bdd5e7, which is no longer supported. | They pass with 955d00c. One needed a delay, for FoundationDB's own status after its creation. |
| 2 | `identity reset` now needs `--assume-complete`, and `--commit-log-mib 0` is gone. | They pass with the new flags. |
| 1 | The balancer split the table that it analyzes with one request. | It passes with scheduling paused. |
| 2 | A read of a lost archived version, and a split at a very long key, are now refused. | That is intended. |
| 1 | Its million rows took over four minutes on a starved machine. | It passes in 87 s. |

Three more were shortened to fit four minutes: 20 repairs in place of 100, which had timed out, and 130 and 200 s of load in place of 300. The scripts that need third-party clients were not run.

## Two failures that had no explanation

- **`TestFenceIsRevokedOnlyAboveTheLeasesTimestampBound`** was wrong. It cut the owner off at the virtual instant of a heartbeat. If that arrived after the successor's read, the successor rightly waited again, for a timestamp that the test never issues. In 3,000 runs both the changed heartbeat and the failure occurred once. With a wait after the cut-off, neither did.
- **The crash of `changedata` under `-race`** was the Go runtime's, described in `clock.Sleep`. c1ae9d0b had removed the timer that caused it. Twelve runs of the package passed.

## Reviews

c68d7635, 23ca6b58, cb1b2681, the ingest and deferred comparison of `migrate`, the restore to a timestamp, and the counting of lock holders were read, and no defect was found. Of the tests that earlier changes had adapted:

| Test | Verdict |
|---|---|
| `TestRepeatedUnsafeDestroyRangeGetsPastItsFinishedRegions` | Stricter: each attempt has 210 ms in place of 1 s. |
| `TestAdapterWithoutAChangeFeedFailsTheFeed`, `TestComparisonBesideAnAdapterThatReportsNoRangeDeletionsIsNotReused` | As strict, for the new protocol |
| `TestUnreportedSpanHoldsNoResolvedTimestampOfTiKV` | Weaker: it tests the predicate, but not its use. Only a test that needs TiKV covers that. |
| `TestDeletedRowStaysAbsentAtEveryStepOfPackedHistorysRemoval` | As strict about a revived row. The reader that it no longer uses has its own test. |
