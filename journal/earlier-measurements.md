# Measurements from before the commit log

The manual held these runs up to 4bdd5e7. Every command then wrote its keys in place, and every pessimistic lock waited for its
store commit, so the times do not describe [the present write path](commit-log.md). The text is as it stood in the manual:
"is" means at that commit.

## Regions

All figures are from one 32-core virtual machine that other jobs kept at a load average of 30 to 100, one run each.

In one process on an in-memory store, with three adapters:

```sh
go test ./internal/placement/routing -v -run TestScale -scale-regions 100000 -scale-adapters 3
```

| Regions | 25,000 | 50,000 | 100,000 |
|---|---|---|---|
| Placement leader start | 0.06 s | 0.13 s | 0.24 s |
| Adapter start | 0.05 s | 0.08 s | 0.25 s |
| From a kill until all its regions have moved | 1.45 s | 1.52 s | 2.02 s |
| Hand-over at SIGTERM | 0.18 s | 0.35 s | 1.0 s |
| Region check of one request | 69 ns | 51 ns | 70 ns |

With 100,000 regions, and all nodes together on 8 cores:

| Adapters | 25 | 50 | 100 |
|---|---|---|---|
| Spreading all regions from one adapter | 39 s | 46 s | 77 s |
| CPU of all nodes without load | 0.12 cores | 0.23 cores | 0.34 cores |
| Heap of all nodes | 0.8 GB | 1.6 GB | 3.0 GB |
| Placement leader start | 0.41 s | 0.26 s | 0.32 s |
| Adapter start | 0.29 s | 0.18 s | 0.35 s |
| From a kill until all its regions have moved | 1.41 s | 1.33 s | 1.39 s |
| Hand-over at SIGTERM | 0.43 s | 0.63 s | 0.94 s |

An idle region causes no store request. Each node holds about 300 bytes for every region of the cluster and applies every change, so one node's cost is linear in the regions, and the whole cluster's in regions times adapters.

On `kvbridge cluster` with `kvbridge load --rate 1500 --split-interval 1s --move-interval 1s`, without a failed transaction or a violation:

| Event | Result |
|---|---|
| SIGKILL of an adapter, with 80 or 100,000 regions | the offered rate again within 2 s |
| SIGKILL and SIGTERM among 100 adapters with 100,000 regions, at 500 a second and without the splits and moves | the rate holds; p99 is 1.1 s for one second after the kill |
| SIGTERM, drain or join of an adapter | no drop in the rate |
| SIGSTOP of an adapter | its regions move within 2 s; clients wait until it resumes or they detect it |
| FoundationDB's master killed, at 1,000 a second | a stall of 5 s and no failover |

An adapter with 512 regions or more loads up to 32 unused neighbors in the store read of a region's first request. [The journal](many-regions.md) has a profile of a failover with 100,000 regions.

A moved region pauses for its writes in flight, four serial store calls and one timestamp request. `kvbridge load --move-interval` reads across each move and reports the slowest read as `move_pause_p50_ms` and `move_pause_max_ms`.

```sh
bench/targets.sh steady splits-and-moves   # p99 without and with a split and a move a second; the pause
bench/many-regions.sh 15000                # few regions, 100,000 regions, and kills with 100,000
bench/rolling-restart.sh 15000             # SIGTERM and restart of every node
```

Performance has their results. After SIGSTOP of an adapter at 1,000 a second, its regions moved in 1.4 s. client-go gave it up after 14.0 s, and exceeded the offered rate within 0.3 s of that.

In a rolling restart, a restarted adapter is given its share of the load 5 s after it registers.

## Latency of each command

Milliseconds, from one run of commit 8376393 on each store, on an otherwise idle 32-core AMD EPYC virtual machine.
The counts do not depend on load: they are the adapter's store round trips for one command on the stand-in,
rounded, and include its background work for long commands. A dash means that the command has no batch form.

| Command | Keys, input | Stand-in: unary p50 | batched p50 | slowest | FoundationDB: unary p50 | batched p50 | slowest | Store reads | Store commits |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Get | 1, cached | 0.64 | 0.42 | 2.6 | 0.52 | 0.37 | 2.3 | 0 | 0 |
| Get | 1, cold | 1.2 | 0.96 | 2.4 | 2.2 | 1.9 | 3.0 | 1 | 0 |
| Get | 1, 1,000 versions | 0.64 | 0.41 | 1.6 | 0.88 | 0.56 | 3.7 | 0 | 0 |
| Get | 1, 1 MiB | 4.9 | 4.5 | 8.4 | 6.8 | 6.8 | 14 | 1 | 0 |
| Get, old snapshot | 1, 1,000 versions | 1.1 | 0.77 | 2.0 | 2.2 | 1.9 | 6.5 | 1 | 0 |
| BatchGet | 256, cached | 2.5 | 2.2 | 3.4 | 1.9 | 1.5 | 3.0 | 0 | 0 |
| BatchGet | 256, cold | 4.9 | 5.0 | 6.3 | 9.2 | 9.3 | 12 | 1 | 0 |
| BatchGet | 100, 1,000 versions | 0.99 | 0.71 | 3.4 | 1.4 | 1.0 | 5.3 | 0 | 0 |
| BatchGet, old snapshot | 100, 1,000 versions | 2.2 | 1.9 | 4.5 | 6.0 | 6.1 | 7.8 | 1 | 0 |
| Scan | 1, cold | 0.97 | 0.73 | 2.6 | 2.7 | 2.2 | 5.5 | 1 | 0 |
| Scan | 256, cold | 3.2 | 3.5 | 4.4 | 8.6 | 8.3 | 13 | 1 | 0 |
| Scan | 100, 1,000 versions | 2.5 | 2.2 | 3.2 | 2.8 | 2.3 | 4.3 | 1 | 0 |
| Scan, reverse | 256, cold | 3.9 | 3.5 | 4.6 | 8.1 | 8.8 | 12 | 1 | 0 |
| Scan, reverse | 100, 1,000 versions | 2.2 | 1.8 | 3.0 | 5.7 | 4.8 | 12 | 1 | 0 |
| Scan, old snapshot | 100, 1,000 versions | 3.6 | 3.7 | 4.5 | 13 | 11 | 16 | 2 | 0 |
| MvccGetByKey | 1, cold | 1.1 | - | 2.7 | 2.5 | - | 4.0 | 1 | 0 |
| MvccGetByKey | 1, 1,000 versions | 5.1 | - | 11 | 16 | - | 23 | 9 | 0 |
| MvccGetByStartTs | whole region, no match | 1,581 | - | 1,623 | 9,111 | - | 9,553 | 895 | 8 |
| RawGet | 1, raw | 1.2 | 0.90 | 2.5 | 2.6 | 2.2 | 3.8 | 1 | 0 |
| RawBatchGet | 256, raw | 2.6 | 2.9 | 4.5 | 9.9 | 11 | 12 | 1 | 0 |
| RawScan | 1, raw | 1.3 | 0.92 | 2.5 | 2.6 | 2.2 | 4.8 | 1 | 0 |
| RawScan | 256, raw | 2.4 | 1.8 | 3.3 | 7.7 | 7.2 | 8.8 | 1 | 0 |
| RawBatchScan, 32 ranges | 256, raw | 9.8 | 9.5 | 12 | 39 | 38 | 48 | 32 | 0 |
| RawChecksum | 256, raw | 2.8 | - | 3.4 | 6.8 | - | 9.3 | 1 | 0 |
| RawPut | 1, new | 3.4 | 3.0 | 4.8 | 8.9 | 8.6 | 11 | 1 | 1 |
| RawBatchPut | 256, new | 8.5 | 9.3 | 11 | 22 | 20 | 27 | 1 | 1 |
| RawCompareAndSwap | 1, new | 3.5 | - | 4.8 | 8.6 | - | 11 | 1 | 1 |
| RawDelete | 1, new | 2.8 | 2.5 | 4.0 | 7.0 | 6.6 | 9.2 | 0 | 1 |
| RawBatchDelete | 256, new | 5.7 | 5.2 | 6.1 | 10 | 9.7 | 12 | 0 | 1 |
| RawDeleteRange | 256, new | 2.5 | 2.2 | 3.5 | 7.8 | 7.2 | 8.2 | 0 | 1 |
| Prewrite, 1PC | 1, new | 2.5 | 2.1 | 4.2 | 7.1 | 6.7 | 13 | 0 | 1 |
| Prewrite, 1PC | 256, new | 6.1 | 5.4 | 8.3 | 15 | 14 | 26 | 1 | 1 |
| Prewrite, 1PC | 1, cold | 3.5 | 3.1 | 4.8 | 8.3 | 8.0 | 10 | 1 | 1 |
| Prewrite, 1PC | 256, cold | 10 | 10 | 14 | 23 | 24 | 28 | 1 | 1 |
| Prewrite, 1PC | 1, 1 MiB | 12 | 12 | 16 | 29 | 26 | 33 | 0 | 3 |
| Commit | 1, new | 2.4 | 2.2 | 3.7 | 6.8 | 6.4 | 9.2 | 0 | 1 |
| Commit | 256, new | 6.3 | 5.7 | 8.3 | 20 | 20 | 26 | 1 | 1 |
| BatchRollback | 1, new | 2.2 | 2.0 | 3.9 | 7.2 | 6.8 | 12 | 0 | 1 |
| BatchRollback | 256, new | 5.1 | 4.7 | 6.0 | 18 | 16 | 23 | 1 | 1 |
| BatchRollback, after a conflict | 256, cold | 8.1 | 8.3 | 10 | 25 | 24 | 34 | 1 | 1 |
| BatchRollback, old transaction | 1, 1,000 versions | 5.0 | 4.6 | 6.6 | 15 | 14 | 23 | 5 | 1 |
| BatchRollback, old transaction | 100, 1,000 versions | 147 | 146 | 178 | 638 | 624 | 800 | 401 | 2 |
| Cleanup | 1, new | 2.8 | 2.5 | 4.3 | 5.5 | 5.2 | 9.1 | 0 | 1 |
| ResolveLock, with keys | 1, new | 2.9 | 2.4 | 4.1 | 6.6 | 6.2 | 9.8 | 0 | 1 |
| ResolveLock, with keys | 256, new | 7.0 | 6.1 | 7.7 | 16 | 16 | 18 | 1 | 1 |
| ResolveLock, region | 1, new | 2.4 | 2.2 | 4.2 | 8.3 | 7.6 | 9.2 | 0 | 1 |
| ResolveLock, region | 256, new | 7.0 | 7.1 | 8.5 | 18 | 17 | 34 | 1 | 1 |
| PessimisticRollback | 1, new | 2.2 | 2.0 | 4.3 | 7.8 | 7.3 | 16 | 0 | 1 |
| PessimisticRollback | 256, new | 2.4 | 2.1 | 3.1 | 10 | 10 | 13 | 0 | 1 |
| PessimisticLock | 1, new | 2.9 | 2.5 | 4.7 | 7.2 | 6.9 | 9.8 | 0 | 1 |
| PessimisticLock | 256, new | 5.0 | 5.1 | 6.0 | 12 | 11 | 18 | 1 | 1 |
| PessimisticLock | 1, cold | 3.7 | 3.4 | 5.8 | 8.5 | 8.3 | 11 | 1 | 1 |
| PessimisticLock | 256, cold | 8.7 | 8.0 | 10 | 21 | 22 | 26 | 1 | 1 |
| Prewrite | 1, new | 3.1 | 2.8 | 4.3 | 6.9 | 6.4 | 8.8 | 0 | 1 |
| Prewrite | 256, new | 7.0 | 7.0 | 8.6 | 15 | 15 | 17 | 1 | 1 |
| Prewrite | 1, cold | 3.6 | 3.3 | 10 | 8.9 | 8.6 | 12 | 1 | 1 |
| Prewrite | 256, cold | 9.6 | 8.9 | 10 | 22 | 24 | 29 | 1 | 1 |
| Prewrite, locked keys | 1, new | 2.8 | 2.5 | 4.2 | 7.1 | 6.8 | 13 | 0 | 1 |
| Prewrite, locked keys | 256, new | 6.6 | 6.5 | 6.9 | 13 | 13 | 15 | 0 | 1 |
| Flush | 1, new | 3.1 | 2.7 | 5.3 | 7.2 | 6.9 | 14 | 0 | 1 |
| Flush | 256, new | 8.0 | 7.4 | 8.9 | 15 | 14 | 16 | 1 | 1 |
| BufferBatchGet | 1, new | 0.68 | 0.46 | 1.5 | 0.75 | 0.46 | 1.9 | 0 | 0 |
| BufferBatchGet | 256, new | 2.2 | 2.0 | 2.7 | 1.3 | 1.2 | 2.0 | 0 | 0 |
| TxnHeartBeat | 1, new | 2.9 | 2.5 | 4.2 | 6.8 | 6.4 | 10 | 0 | 1 |
| CheckTxnStatus | 1, new | 0.53 | 0.33 | 2.7 | 0.74 | 0.47 | 3.0 | 0 | 0 |
| CheckSecondaryLocks | 1, new | 0.83 | 0.59 | 3.8 | 0.73 | 0.49 | 2.9 | 0 | 0 |
| CheckSecondaryLocks | 256, new | 1.8 | 1.1 | 2.9 | 1.2 | 1.2 | 2.9 | 0 | 0 |
| ScanLock | 1, new | 0.85 | 0.51 | 3.0 | 0.92 | 0.58 | 3.1 | 0 | 0 |
| ScanLock | 256, new | 1.1 | 0.92 | 2.2 | 1.3 | 0.92 | 3.1 | 0 | 0 |
| BroadcastTxnStatus | 1, new | 0.54 | 0.35 | 1.8 | 0.49 | 0.34 | 1.3 | 0 | 0 |
| GetLockWaitInfo | no waiter | 0.47 | - | 1.5 | 0.63 | - | 1.9 | 0 | 0 |
| DeleteRange | 256, cold | 2.1 | 1.8 | 4.2 | 6.5 | 5.4 | 7.9 | 0 | 1 |
| UnsafeDestroyRange | 256, cold | 2.8 | - | 4.2 | 7.2 | - | 8.5 | 0 | 1 |
| Flashback, both phases | 256, updated | 216 | 236 | 331 | 260 | 266 | 359 | 5 | 6 |
| SplitRegion | 1, new | 20 | - | 100 | 25 | - | 109 | 0 | 1 |

## Tests on FoundationDB

The results below are from FoundationDB 7.4.11 built from source: 12 processes on one shared 32-core virtual machine,
Redwood, double redundancy. The official packages, other releases, TLS and a change of coordinators are untested.
sizing.md has a run on several machines.

| Test | Result |
|---|---|
| Store contract suite, the same as for the stand-in | passes, also while a log or master process is killed or frozen |
| Key, value and transaction size limits | FoundationDB accepts each exact size and refuses one byte more |
| Differential test against the reference model | 22,500 commands, no mismatch |
| `freight` at 300 a second, alone and beside a 30 MB transaction, two hot rows with 50 waiters each and a storm of 20,000 locks | no error, no violation |
| The same with a log or the master killed | no error, no violation; the offered rate returns in the first whole second after FoundationDB's recovery |
| The same with a log or the master frozen | no violation; no error in seven of eight runs, and lock wait timeouts on a hot row in one, at a load average of 330 |

## `kvbridge check`

With `--rate-mib 0`, on one shared 32-core machine that also ran the stand-in store, 4.2 million keys of 1.45 GiB took 2.2 to 3.9 s and 7 s of the command's own CPU. At that rate 8 TB would take three to six hours; no check of that size has been run.

## Faults of the stand-in store

| Fault | Longest transaction, three trials |
|---|---|
| Log leader killed | 504, 636, 804 ms |
| Log leader frozen | 584, 801, 811 ms |
| Log leader stopped with SIGTERM | 18, 21, 27 ms |
| Log follower killed, frozen or stopped | 80 ms at most |
| Storage node killed, frozen or stopped | 160 ms at most |

These were measured with one client that reads five keys and writes one, against `kvbridge cluster` on a shared 32-core machine. They predate `e7d9c69`, which changed how storage nodes move between log nodes.

## Checks of the guarantees

**No run had a wrong answer or lost a commit.** Seven of those below failed by waiting over 50 s for a lock. The runs on one machine were short of CPU; fault testing gives the conditions.

| Run on commit `e7d9c69` | Size | Failed transactions | Violations or mismatches |
|---|---|---|---|
| Fault suite on the stand-in with five and with three storage nodes, 500 a second | 40 minutes, 207 faults, 106,201 recorded transactions | 0 | 0 |
| Fault suite on FoundationDB 7.4.11, 500 a second | 15 minutes, 78 faults, 18,991 recorded transactions | **175**, beside 454,568 commits | 0 |
| Large transactions, hot rows, a lock storm and long locks under faults, on the stand-in | 7 runs, 66 faults | 0, but **the hot account's waits exceeded 50 s** | 0 |
| The same on FoundationDB, without long locks | 6 runs, 32 faults | **631** in three runs; **the hot account's waits exceeded 50 s, and the lock storm did not finish** | 0 |
| Rolling upgrade from `0c77dec`, 500 a second | 14 nodes, 8,088 recorded transactions | 0 | 0 |
| Separate machines at 300 a second, with kills, partitions and power loss | 5 minutes, 12 faults, 14,771 recorded transactions | 0 of 90,945 | 0 |
| Replay against the model | 210,000 commands on the stand-in, 126,000 on FoundationDB, 305,000 in memory | | 0 |
| Injected bugs | 13, all found | | |

The larger runs are on `0c77dec`. Its servers differ only in the stand-in: how a storage node selects a log node, and the size of Raft's window.

| Run on commit `0c77dec` | Size | Failed transactions | Violations |
|---|---|---|---|
| Fault suite on FoundationDB, 500 a second | 30 minutes, 179 faults, 129,901 recorded transactions | 0 | 0 |
| Separate machines at 4,500 a second, with kills, partitions and power loss | 5.5 minutes, 14 faults, 25,218 recorded transactions | 0 of 1.5 million | 0 |
| The same load in overload, on 14 server cores instead of 34 | 9 minutes, 14 faults, 18,919 recorded transactions | **1,957**, beside 1.8 million commits | 0 |

At 4,500 a second, the rate was back within 4 s of each fault of a single node. **Two faults of the log leader missed the recovery goal of 3 s**, because the rate dipped for another second when that node returned. The changes in `e7d9c69` address that dip, but the run at 300 a second is too small to show that the goal is now met.

**Neither commit was tested under faults at 15,000 a second on separate machines.** On earlier commits, one series at that rate failed none of 7.1 million, and another failed 756 of 9.3 million.

## Saturated rows

- **Progress on a saturated row.** A transaction fails after waiting 50 s for a lock. That happens when requests for a row arrive faster than it changes hands, as in lasting overload, or when outages follow each other before the backlog has drained. Waits above 20 s slow the row further, because client-go then locks the key again. On machines 2.7 ms apart, 5.5 requests a second were enough. So were 500 transactions a second on a machine short of CPU, and 2,000 waiters on one account on a busy host.
- **2,000 waiters for one account on FoundationDB. This is an open failure**, also without faults: `test/hot-account.sh` ends with status 3. The last waiter needs 2,000 hand-overs, each of up to five store commits in series, because every lock is durable before it is acknowledged. At the 4 to 5 ms of a bare commit on the test machine, that alone is 40 to 50 s ([analysis](hot-account-on-foundationdb.md)). There are two settings:
  - Raise TiDB's `innodb_lock_wait_timeout` above the time that the whole queue takes. With the load generator's equivalent at ten minutes, every waiter committed, the last after 91 s.
  - Set `adapter --in-memory-pessimistic-locks`. With 20 waiters it raised the hand-overs from 27 to 30 a second to 45 to 53; it was not measured with 2,000. A change of owner then loses pessimistic locks, and their transactions fail at commit.
- **2,000 waiters for one row on FoundationDB without fair locking.** This is an open failure too. With fair locking, TiDB's default, the same run passes.

## Fault suite and recovery times

**No run had a wrong answer, but six failed by waiting over 50 s for a lock.** Each ran once on commit `e7d9c69`, with `freight` at 500 transactions a second, two at a time on one 32-core virtual machine. *Steal* is the share of all CPU time that its host withheld. Sizing has faults on separate machines.

| Run | Steal | Faults | Commits | Recorded transactions | Failed |
|---|---|---|---|---|---|
| Stand-in, five storage nodes, every fault for 30 minutes | about 55% | 152 | 907,731 | 79,217 | 0 |
| Stand-in, three storage nodes, each fault once, on 6 cores | up to 29% | 55 | 297,601 | 26,984 | 0 |
| Stand-in, `long-locks`: 32 transactions hold locks for ten minutes, on 8 cores | about 55% | 31 | 301,996 | 21,780 | 0 |
| Stand-in, five storage nodes, rolling upgrade from `0c77dec` with storage first, on 6 cores | about 25% | 14 restarts | 497 a second for 120 s | 8,088 | 0 |
| FoundationDB 7.4.11, every fault for 15 minutes, with partitions and 16 faults of its own processes | about 55% | 78 | 454,568 | 18,991 | **175** |

FoundationDB's failures all fell in the first five minutes, when `bill` had a median of 670 ms. On `0c77dec`, whose server code for FoundationDB is the same, that suite ran for 30 minutes without a failure (179 faults, 908,637 commits, 129,901 recorded transactions), and so did `long-locks` (34 faults).

The other workloads ran beside `freight` on 200,000 rows, with `--faults kill/adapter --fault-hold 1500ms`, at a steal of 0 to 22% and a load average of 26 to 43. Large transactions had `--fault-gap 500ms --fault-duration 30s`, and the others `--fault-duration 25s`. The cores are those of the whole run, clients and store included.

| Workload | Cores | Stand-in: kills | Failed | Time or rate | FoundationDB: kills | Failed | Time or rate |
|---|---|---|---|---|---|---|---|
| 200 MB transaction, optimistic: statements and commit | 6 | 12 | 0 | 37 s | 10 | **2** of `freight` | 85 s |
| The same, pipelined | 6 | 11 | 0 | 33 s | 10 | 0 | 69 s |
| 1 million expired locks, 2,000 readers: resolution | 6 | 3 | 0 | 93 s | 3 | **439** of `freight` | **unfinished after about 240 s** |
| Hot row, 2,000 fair waiters | 12 | 3 | 0 | 132/s | 3 | 0 | 38/s |
| Hot row, 2,000 normal waiters | 12 | 3 | 0 | 87/s | 3 | **190** | 15/s |
| `test/hot-account.sh`: longest wait | 12 | 3 | **status 3** | 77 s | 3 | **status 3** | 91 s |

- Apart from cancellations at the end of FoundationDB's lock storm, every logged error is a lock wait timeout. That storm saturated its cores and was stopped by a timeout, so it has the history checker's verdict but no final check. `kvbridge check` found no problem after any other run.
- The hot account met its other limits on both stores: no waiter was overtaken, and the longest gap was 2.4 s.
- The stand-in's hot account shared the disk with a 200 MB transaction. A control with the same seed, alone on 23 cores, had a longest wait of 43.6 s and status 0; it does not replace the failure. FoundationDB fails on an idle machine too.
- FoundationDB's other failed stress runs each had one such control, at a steal of 0 to 13%. The lock storm finished in 125 s and the 200 MB transaction in 24 s, with no failure. **The normal waiters failed again**: 65 timeouts, at 26 hand-overs a second. Its suite had no control.
- With 10 to 23 cores, on `0c77dec`, [only FoundationDB's hot account failed](fault-testing.md#figures-of-0c77dec-that-this-check-replaced).

### Recovery times

*Takeover* is the time until other nodes have the role. *Rate* is the time until `freight` again commits 90% of 500 offered transactions a second, with a resolution of 1 s. Each cell has the median and the maximum of two to five faults of 1 to 8 s. Performance has recovery at higher rates. On the stand-in, in the run of 30 minutes above:

| Target | Takeover after a kill | Rate after a kill | frozen | isolated | cut off from the store |
|---|---|---|---|---|---|
| Adapter | 1.5 s, 1.5 s | 1.0 s, 1.8 s | 2.1 s, 2.1 s | 3.3 s, 3.9 s | 1.7 s, 2.4 s |
| Placement leader | 1.2 s, 1.2 s | 1.7 s, 1.7 s | 3.5 s, 4.0 s | 3.2 s, 3.5 s | 3.6 s, 3.6 s |
| Log leader | 0.7 s, 0.9 s | no drop, 0.3 s | 0.7 s, 2.9 s | 0.4 s, 0.4 s | |
| Log or placement follower, storage node | | no drop | no drop, 1.7 s | no drop, 1.9 s | |

These times end with the first drop. Later seconds also fell below 90% after faults of every role, up to 18.7 s after the fault began. That run cannot tell them from the effect of its steal.

A frozen or isolated adapter's regions move at once, but its clients wait until it returns or they give up the silent connection. That takes client-go up to 14 s, and the PD client 3 s. In that run, the first drop after a SIGTERM ended within 0.3 s for every role.

On FoundationDB with 12 local processes, in its run of 30 minutes on `0c77dec`:

| Process | Rate after a kill | frozen for 1 to 8 s |
|---|---|---|
| Master | 4.6 s, 5.3 s | 1.9 s, 3.6 s |
| Log | 5.6 s, 6.3 s | 5.6 s, 8.0 s |
| Commit proxy | 5.6 s, 5.8 s | |
| Storage | no drop | no drop |
| Cluster controller | no drop | |

A master or log that stays frozen stops commits until FoundationDB replaces it.

[The journal](fault-testing.md) lists all runs, including those with failed transactions.

## Timestamps

These figures are from `kvbridge cluster` on one shared 32-core machine with a load average of 70, with one PD client asking for a timestamp every millisecond:

| Fault | Longest wait for a timestamp |
|---|---|
| Leader killed | 1.52 s in 3 of 3 runs |
| Leader terminated | 0.15 s, 0.19 s, 1.02 s |
| Leader frozen | 3.01 s in 3 of 3 runs, which is the client's timeout |
| One log node killed | 11 ms at most in 3 runs |
| Store frozen for 5 s | 4.2 s; the leader was kept |

With 40 streams of unbatched requests on that machine, a leader with `--max-procs 2` answers 19,000 to 22,000 requests a second, at 42 to 50 µs of CPU each. With client and server in one process on 8 cores it is 67,000 to 84,000 (`go test ./internal/placement -run '^$' -bench Tso -cpu 8`). Clients batch waiting callers into one request, so they get more timestamps than that.
