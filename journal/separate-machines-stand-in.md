# Earlier figures from separate machines

These runs predate the commit log and the witnesses, and all but one used the stand-in store. [separate-machines.md](separate-machines.md) has what led to them.

On separate virtual machines, with 300 million rows and 40 front ends, `freight` holds **30,000 transactions a second on 64 server cores and 45,000 on 125**. The goals of 15,000 on 32 cores and 60,000 on 128 are at the edge of capacity: the best runs commit 14,700 and 59,500, with a backlog of seconds. The goal of a p99 of 100 ms is **not met** at any size; the best on these rows is 189 ms. No run had a wrong answer.

Figures are from commit `dbc6f56` unless another is named.

## Method

Each server has its own machine (AMD EPYC, 4 GiB a core) and is confined to its cores with `taskset`. The network is a user-space tunnel, which takes up to 1.7 further cores of a machine and is not counted. A round trip takes 2.7 ms when idle; under load a timestamp request takes 3.5 to 9.6 ms. Speed differs between machines by up to a factor of two, and other tenants took about a tenth of the running time, on some machines over a third. A figure is a single open-loop run of 25 to 90 s, with default flags, three copies, fsync and answer checks.

To repeat a run, write a file of `HOST ROLE [CORE_COUNT]` lines and run this on every machine:

```sh
node() { bench/machines/node.sh hosts "$(hostname)" "$@"; }
node start && node wait
node load import 0 --phase load --rows 300000000                 # on some load machines
node load run 15000 --phase run --start-at $START --warm-up 30s --duration 60s   # on all of them
node sample run 60                                               # on the servers, after the warm-up
bench/machines/summarize.sh run DIRECTORY                        # on a copy of all output directories
```

## Throughput and latency

![Committed rate and p99 against the offered rate, for 16 to 128 server cores](separate-machines-stand-in.svg)

| Cores | Adapters | Storage | Log | Placement | Rows | Front ends |
|---|---|---|---|---|---|---|
| 16 | 2 × 2 | 6 × 1 | 3 × 1 | 3 × 1 | 10 million | 8 |
| 32 | 5 × 2 | 16 × 1 | 3 × 1 | 3 × 1 | 300 million | 40 |
| 64 | 7 × 3 and 1 × 2 | 16 × 2 | 3 × 2 | 3 × 1 | 300 million | 40 |
| 125 | 13 × 5 | 16 × 3 | 3 × 2 | 3 × 2 | 300 million | 40 |
| 128 | 13 × 4 | 16 × 4 | 3 × 2 | 3 × 2 | 300 million | 40 |

| Cores | Offered | Committed | p50 ms | p99 ms | Failed | Server CPU, ms each |
|---|---|---|---|---|---|---|
| 16 | 3,000 | 3,000 | 38 | 146 | 0 | 1.77 |
| 16 | 6,000 | 6,016 | 51 | 190 | 0 | 1.01 |
| 16 | 9,000 | 9,001 | 61 | 217 | 0 | 0.90 |
| 16 | 12,000 | 12,035 | 78 | 279 | 0 | 0.67 |
| 32 | 10,000 | 10,046 | 87 | 250 | 0 | 1.93 |
| 32¹ | 15,000 | 14,707 | 5,108 | 13,206 | 242 | 1.59 |
| 64 | 15,000 | 15,039 | 78 | 306 | 0 | 2.15 |
| 64 | 30,000 | 29,965 | 205 | 751 | 0 | 1.48 |
| 125 | 15,000 | 14,976 | 55 | 189 | 0 | 2.74 |
| 125 | 30,000 | 29,985 | 89 | 281 | 0 | 1.73 |
| 125 | 45,000 | 44,934 | 156 | 500 | 0 | 1.44 |
| 125 | 60,000 | 47,832 | 3,807 | 8,946 | 0 | 1.46 |
| 128 | 60,000 | 59,480 | 1,180 | 6,189 | 0 | 1.24 |
| 128² | 60,000 | 37,904 | 8,511 | 29,508 | 216 |  |

¹ A run of 15 s on `34f689c` held the rate, at a p99 of 364 ms. ² A run of 60 s, against 25 s in the row above. It committed 46,000 a second until a storage node stopped on a full disk and a queue formed on one row; see [Limits](#limits). The logged failures of both runs are lock wait timeouts.

| Cores | Bottleneck | Readings at the highest offered rate |
|---|---|---|
| 16 | Adapter CPU, nearly | Adapters use 1.7 of 2 cores, and storage at most 0.8 of 1. Disks write at most 56 MB/s. No higher rate was offered. |
| 32 | Adapter CPU, then storage CPU | Adapters use 1.8 to 1.9 of 2 cores, and storage up to 0.9 of 1. Disks write at most 41 MB/s, and no machine sends over 43 MB/s. |
| 64 | Adapter and storage CPU, nearly | Adapters use up to 2.6 of 3 cores, and storage 1.8 of 2. Disks write at most 73 MB/s. The busiest adapter receives 57,000 packets a second. |
| 125, 128 | Storage nodes apply the log too slowly, and the tunnels are nearly full | Storage uses 2.1 of 3 or 4 cores, yet lags by up to 0.45 s, because writes wait for a lock that reads hold. A store read then takes 70 to 140 ms. Adapters use 2.9 cores and receive up to 53,000 packets a second, with the tunnel process at 0.87 of a core. The log leader uses 0.8 cores and writes 150 MB/s. |

Latency is round trips: `bill` needs about 15 in series, and its median is 109 ms even at 3,000 a second. At 15,000 a second on 125 cores, the read-only transactions and `book` have a p99 below 80 ms.

## Faults

These ran in one series of eight minutes, at 15,000 a second on 300 million rows and 95 cores, beside `kvbridge check-history`. **None of 7.1 million transactions failed, and the history had no violation.** Afterwards the final check of the load found no violation, and `kvbridge check` no problem.

Recovery is the time until every later second commits 90% of the offered rate, rounded up to the report's next second. The goal is 3 s. For a cut-off adapter or placement leader it is 2 s after client-go's own detection, which was not timed apart. Each fault ran once.

| Node | Killed: recovery | Longest transaction | Cut off: recovery | Longest transaction |
|---|---|---|---|---|
| Adapter | 1.0 s | 2.5 s | 4.3 s | 7.6 s |
| Placement leader | 1.5 s | 3.3 s | 3.3 s | 6.5 s |
| Log leader | no dip | 1.0 s | 1.3 s | 2.1 s |
| Storage | no dip | 0.4 s | no dip | 0.7 s |

| Event | Recovery | Longest transaction |
|---|---|---|
| Two-way partition of one machine of each role | 4.3 s | 6.8 s |
| One-way partition of the same kind | 4.3 s | 7.7 s |
| Clock steps of one and two hours, in both directions, on every role | no dip | 0.7 s |
| The placement leader killed with clocks an hour ahead, and an hour behind | 0.9 s, 1.6 s | 3.2 s |
| Power loss of a log machine, and of a storage machine | no dip | 0.8 s |
| Power loss of the placement leader, and of an adapter | 1.3 s each | 2.4 s |
| Power loss of all servers within 3 s, then a restart | 11.3 s | 14.6 s |
| The log leader's machine replaced by an empty one | see below | see below |

Around the replacement, two more faults came unplanned: a storage machine vanished, and another stopped on a full disk. Three single seconds fell to between 69% and 89% of the rate, and the longest transaction, a `book`, took 54 s.

In that series, power loss discarded unsynced writes only on log and placement machines. A second series discarded them on storage machines too, at 6,000 a second on 10 million rows: power loss of one machine of each role, then of all servers (recovery 8.3 s), then a storage machine replaced by an empty one. No transaction failed, and `check-history`, the final check and `kvbridge check` found nothing.

### Faults on nine small machines

On commit `e7d9c69`, 12 faults ran about 22 s apart at 300 transactions a second, beside `kvbridge check-history`. **None of 90,945 transactions failed, and none was left unstarted.** `check-history` found no violation in 14,771 transactions, the final check none, and `kvbridge check` no problem. **This run is much smaller than [the one at 4,500 a second](#faults-below-capacity), and does not replace it.**

It is one run of 305 s on 200,000 rows, with 4 front ends on a two-core machine and `--gc-interval 30s --gc-life-time 1m`. Eight one-core machines ran the servers and their tunnels: three had a log and a placement node, three a storage node and an adapter, and two a storage node. Caches had 256 MiB, and `log --shard-mib 8` spread the data over all five storage nodes. A partition lasted 10 s. A node was restarted 3 s after a power loss, and about 5 s after a kill.

| Fault | End of the first dip | Longest transaction |
|---|---|---|
| The machine with both leaders cut off | 3.8 s | 6.7 s |
| A machine with both followers cut off, twice | no dip | 0.6 s |
| The same, cut off only from the other log machines | no dip | 0.6 s |
| The machine with the placement leader and a log follower cut off | 2.8 s | 4.2 s |
| A storage node and an adapter cut off | 4.8 s | 5.6 s |
| A storage node cut off | no dip | 0.7 s |
| Log leader killed | 1.0 s | 1.6 s |
| Placement leader killed | 1.1 s | 2.0 s |
| Power loss of a storage node and an adapter | 0.8 s | 2.4 s |
| Power loss of a storage node | no dip | 0.9 s |
| Power loss of all log and placement nodes | 6.8 s | 8.6 s |

A dip here is a second below 80% of the rate. At 300 a second, random arrivals alone put one second in 25 below 90%, so this run cannot test recovery as defined above. Before the first fault, the longest transaction took 0.7 s. When the killed log leader returned, one second committed 82% of the rate, and transactions took up to 1.1 s.

### Faults below capacity

On commit `0c77dec`, 14 faults ran 22 s apart at 4,500 transactions a second, beside `kvbridge check-history`. **None of 1,475,843 transactions failed, and none was left unstarted.** `check-history` found no violation in 25,218 transactions, the final check none in 27 million keys, and `kvbridge check` no problem.

This is one run of 328 s on 12 million rows, with 12 front ends and `--gc-interval 30s --gc-life-time 1m`. The machines were 3 adapters of 4 cores, and 5 storage, 3 log and 3 placement of 2; these cores also ran the tunnels. A partition lasted 10 s. A node was restarted 3 s after a power loss, which discarded its unsynced writes, and about 7 s after a kill. Recovery is defined as above, and `bench/recovery.py` computes it.

| Node | Killed: recovery | Longest transaction | Cut off: recovery | Longest transaction | Power loss: recovery | Longest transaction |
|---|---|---|---|---|---|---|
| Adapter | 1.7 s | 2.5 s | 3.9 s | 7.3 s | 0.9 s | 2.4 s |
| Placement leader | 1.5 s | 2.7 s | 2.9 s | 4.8 s | 0.9 s | 2.6 s |
| Log leader | **7.4 s**¹ | 1.1 s | **10.9 s**¹ | 1.0 s | 0.9 s | 1.0 s |
| Storage | no dip | 0.4 s | no dip | 0.4 s | no dip | 0.4 s |
| Both leaders, an adapter and a storage node | | | 15.9 s² | 9.5 s | | |
| All log nodes | | | | | 5.9 s | 8.2 s |

¹ **These miss the goal of 3 s.** The rate was back after 0.4 s and 0.9 s, but one later second fell to 73% and 87% of it, when the old leader returned. `e7d9c69` has [two changes](log-node-return.md) against that dip, but was not run at this rate on separate machines. ² The rate was back after 4.9 s. One later second fell to 86%, when placement began to balance 15 regions.

When cut off alone, the placement leader was replaced after 1.3 s, and the adapter lost its regions after 1.4 s. Before the first fault, a second's p99 was 144 to 295 ms.

The cluster had ample reserve: it drained backlogs at 7,000 to 13,000 transactions a second. The run says nothing about faults near capacity, or at 15,000 a second on this commit.

### Faults in overload

With too few cores, the same commit, load and kinds of fault **failed: 1,957 transactions gave up, and 670,182 never started**, beside 1,763,130 commits in 9 minutes. Each of the 14 servers was confined to one core of a two-core machine, and the faults came 30 s apart. **No answer was wrong**: `check-history` found no violation in 18,919 transactions, the final check none in 27 million keys, and `kvbridge check` no problem.

Before any fault that cluster committed under 3,900 of the offered 4,500 a second, and its median latency rose to 10 s. The first transaction failed after waiting 50 s, of which 48 s lay before the first fault. All 48 logged errors are lock wait timeouts. Adapters stayed below 1.8 GiB, and no lock remained after the load.

## Limits

- **A busy row limits the rate, and its queue may never drain.** An account changes hands about once in the median time of `bill`: four to six times a second at this round trip and 15,000 transactions a second. If requests come faster, [transactions fail](#faults-beside-a-saturated-row) until the load falls.
- **Status checks on a busy row are unmeasured in overload.** On `dbc6f56` they ran one at a time, and their queue outlasted a minute at 60,000 a second by four minutes. Those that write nothing [now take no latch](../docs/design/commands.md); that run was not repeated.
- **Leave a third of each storage disk free, and use disks of equal size.** One compaction needs several GB, and the values of shards that moved away are reclaimed late. The fullest disk [slows all writes](../docs/contributors/standin-store.md): an added node with 8 GiB, beside eight with 24 GB, cut the rate to a quarter three times, for 5 to 9 s each (commit `8376393`). Before that limit existed, two disks of 24 GB filled.
- **A bulk import is slow to spread.** It starts on three storage nodes. Three processes imported 18 GB at 87 MB/s on 8 storage machines (commit `8376393`), and 138 GB went in at 46 to 120 MB/s on 16 (commit `778e117`).

## Large and wide data

| | `freight` | `wide-rows` (commit `d961552`) |
|---|---|---|
| Data | 300 million rows, 630 million keys, 138 GB | 2.45 million incompressible rows of 27 KB, 66 GB |
| On disk, three copies | about 210 GB | 296 GB |
| Final check, one process | 670 million keys in 472 s, no violation | 270 s, no violation |
| `kvbridge check`, four processes | 679 million keys in 377 s, no problem | not run |

`wide-rows` ran on 16 storage machines of 2 cores and 8 adapters of 4, after an import of 506 s by one process. A file in tmpfs left each storage machine 2.3 GiB for its 12.4 GB of rows, a ratio of 5. The flags were `storage --cache-mib 128 --window-mib 256` with `GOMEMLIMIT=900MiB`, and `log --staging-mib-per-second 1`.

| Offered | Committed | Rows written | p50 ms | p99 ms | Failed |
|---|---|---|---|---|---|
| 5,000 | 5,011 | 34 MB/s | 16 | 90 | 0 |
| 10,000 | 9,990 | 67 MB/s | 24 | 168 | 0 |
| 15,000 | 14,987 | 101 MB/s | 41 | 381 | 0 |

At 15,000 a second the servers use 21 cores. Each storage disk reads 53 MB/s and writes 73 MB/s, and the log leader sends only 13 MB/s, because rows bypass it.

## Long runs

`freight` held **15,000 transactions a second for 30 minutes with garbage collection**, at a flat p99 and with no failed transaction (commit `8376393`, one run). It had 40 million rows, 12 front ends and `--gc-interval 30s --gc-life-time 1m`. The machines were 4 adapters of 5 cores, 8 storage of 3, and 3 log and 3 placement of 2; these cores also ran the tunnels. [Performance](../docs/reference/performance.md) has the same load on one machine.

| Minute | Committed a second | Median of the seconds' p99, ms | Largest adapter, MiB | Largest storage node, MiB | Adapter cores | Storage cores | Storage disks, GiB |
|---|---|---|---|---|---|---|---|
| 5 | 14,997 | 253 | 1,935 | 2,111 | 8.1 | 7.0 | 40.1 |
| 10 | 14,983 | 266 | 1,823 | 2,142 | 8.1 | 7.3 | 47.7 |
| 15 | 15,001 | 268 | 1,709 | 2,179 | 8.1 | 8.0 | 56.6 |
| 20 | 15,007 | 240 | 1,662 | 2,182 | 8.1 | 8.6 | 62.2 |
| 25 | 15,008 | 250 | 1,663 | 2,220 | 8.3 | 8.4 | 68.2 |
| 30 | 14,997 | 261 | 1,648 | 2,242 | 8.3 | 8.8 | 71.9 |

- Over the whole run p50 is 87 ms, p99 276 ms, and the longest transaction 3.8 s.
- Log nodes stay below 290 MiB each and use 1.1 cores together; placement nodes, 125 MiB and 0.5 cores.
- Disks start at 31.3 GiB and grow by 540 bytes a transaction and copy. Collection keeps up: after the faults below, 129.7 million keys had 130.7 million records.
- **Storage is not yet level.** Its memory rises by 6%, its CPU by a quarter, and its disk writes from 136 to 205 MB/s, while the data on disk more than doubles.

### Faults beside a saturated row

Two series followed on that cluster, at the same rate and beside `kvbridge check-history`, with a ninth storage node. **No answer was wrong**, and the final check and `kvbridge check` found nothing. **But 756 of 9.3 million transactions failed**, and 18,106 more were still waiting for a session at the end. Every logged error is a lock wait timeout of `bill`.

With 40 million rows, the busiest account is requested 5.5 times a second. In both series its queue began to grow before the first fault, each outage lengthened it, and 200 s without a fault did not drain it. With 300 million rows it gets 2.5 requests a second, and [nothing failed](#faults). The journal has [the evidence](fault-testing.md#a-queue-that-never-drained) and [a trace of the hand-over](lock-waits.md#hand-over-at-a-round-trip-of-27-ms).

| Recovery of 90% of the rate | Killed | Cut off for 10 s | Power loss |
|---|---|---|---|
| Adapter | 2.2 s | 5.2 s | 6.3 s |
| Placement leader | 2.2 s | 3.2 s | 2.3 s |
| Log leader | 0.9 s | 1.2 s | 1.3 s |
| Storage | no dip | no dip | no dip |
| One machine of each role | | 4.2 s | |
| All log nodes, restarted after 3 s | | | 6.3 s |

Each time is to the end of the first dip. Single seconds fell to between 76% and 87% when the killed log node and the cut-off group returned, and the [disk limit](#limits) slowed the end of the second series.

## FoundationDB

FoundationDB 7.4.11 ran on 8 machines of 4 cores (Redwood, triple redundancy, 15 storage and 3 log processes), with 3 adapters of 4 cores and 5 million rows (commit `6c09dea`).

| Rate, for 10 minutes | p50 | p99 | Failed | Violations | Longest storage queue | Longest log queue |
|---|---|---|---|---|---|---|
| 3,003 a second | 139 ms | 700 ms | 0 | 0 | 88 to 105 MB, flat | 74 to 80 MB, flat |

That is 29,000 FoundationDB writes and 8,000 reads a second, on 13 busy cores of its machines. A commit takes 22 ms, and an adapter spends 1.8 ms of CPU a transaction. An offered 5,000 a second was not sustained with 3 commits in flight. The final check and `kvbridge check` found nothing.

## Sizing for 8 TB

This is for 300 million rows that total 8 TB, so 27 KB each on average, and a peak of 15,000 transactions a second. **Nothing above 138 GB of `freight` or 66 GB of wide rows was measured.**

| Quantity | Measured | Extrapolated to 8 TB |
|---|---|---|
| Disk, three copies | 4.5 bytes a byte of incompressible rows; 1.5 for `freight`, which compresses 2:1 | 36 TB, or 12 TB if the rows compress like `freight` |
| Regions | 3,900 for `freight` | 31,000 of 256 MiB |
| Server CPU at 15,000 a second | 21 cores for wide rows; 24 to 41 for `freight` | The same, plus deeper compactions. Not measured. |
| Disk traffic at 15,000 a second on wide rows | 840 MB/s read and 1,170 MB/s written, in total | At least that. Data would be over 30 times memory, not 5. |
| Import | 46 to 130 MB/s | 17 to 48 hours on 16 storage machines |

| Role | Machines | Each | Reason |
|---|---|---|---|
| `storage` | 24 | 4 cores, 32 GiB, 3 TB NVMe | Half full, so that a lost machine can be rebuilt; about 50 MB/s of writes each |
| `adapter` | 8 | 8 cores, 16 GiB | `freight` takes 9 to 21 cores. The rest absorbs a hot region or a lost adapter. |
| `log` | 3 | 4 cores, 8 GiB, 50 GB NVMe | Under one core at every rate; the log may grow to 8 GiB |
| `placement` | 3 | 2 cores, 8 GiB | The leader used at most 0.5 cores |

The machine table is a recommendation, not a tested configuration. Prefer few large adapters: at 15,000 a second, adapter CPU a transaction was 0.6 ms with 5 of them and 1.4 ms with 13. Keep the round trip under 1 ms if p99 matters; on one machine it is 0.13 ms.

On FoundationDB, plan for 10 writes and 3 reads a `freight` transaction. At 15,000 a second that extrapolates to 145,000 writes a second, 27 adapter cores, and five times the FoundationDB cluster above before any allowance for 8 TB. Wide rows were not measured there.
