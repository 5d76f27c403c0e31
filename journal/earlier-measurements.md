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
