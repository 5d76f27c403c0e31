# The peak on FoundationDB and separate machines

The goal was 15,000 transactions a second on 300 million rows, through faults and bulk work. [docs/operators/sizing.md](../docs/operators/sizing.md) has the clusters and the
final figures; this entry has the steps and the misses. Every figure is a single run. The clusters ran at the same time on separate virtual machines,
which may have shared hosts.

## The store commit

| Cluster A, in this order | Rate | Store commit, ms | Prewrite, ms | p99, ms |
|---|--:|--:|--:|--:|
| `b96a8da`: 8 logs on 4 machines, stateless roles on 3 machines, 8 commit slots | 8,000 | 37 | 47 | 163 |
| The same | 15,000 | 42 | 62 | 319 |
| 4 logs, all stateless roles on one machine | 15,000 | 36 | 58 | 389 |
| `83fafc9`: 16 slots, a longer commit interval, one log machine replaced | 15,000 | 22 | 29 | 255 |

The guess that three of a commit's five round trips would vanish on one stateless machine gained 6 ms and no p99. One log machine lost 1.0 to 1.6 of its 4 cores to
other tenants, and its syncs took three times as long. It was excluded and stayed a coordinator. The changes of the last row were not measured apart.

The machines seemed a third idle when throughput stopped growing. Measured from outside, they are full at that reading.

## Import

| Step | Cluster | MB/s into the store | Limit |
|---|---|--:|---|
| An empty database | A | 18 | One shard on three storage processes, for the first minute |
| After FoundationDB's own splits | A | 62 | 5 adapters × 2 bulk slots × 0.5 MB in 78 ms |
| 200 shard boundaries from `rangeconfig`, during the import | A | 62 | The same; it moved 9 GB |
| 12 bulk slots | A | 82 | Storage queues, beside 350 MB/s of data movement |
| 1,000 boundaries before the import, 12 slots | B | 50 | Point reads |
| 24 slots, an idle bulk window of 64 MiB for 16, and 16 MiB of unreadable bytes for 2 | B | 47 | The same; a read version now took 346 ms |
| One range read proves a batch's keys absent (`engine/tables/emptyspan.go`), and 3 client threads for 2 | B | 95 | The CPU of the log and stateless machines |

The key filter lags behind an import, so up to half of the keys cost a point read, 90,000 a second. Those saturated the client's network threads. Wider windows, the first guess, only
lengthened the queue. They stayed in that scratch build until B's import ended, were not measured alone afterwards, and are not in the product.

Dividing the shards first gave 50 MB/s in the first minute against 18, on different clusters. It costs about 80 s, because FoundationDB restarts its data distributor. B's rate fell to 68 MB/s
after six of its 38 storage machines were excluded to free cores for adapters. Whole imports: A 13.8 GB in 288 s, B 138 GB in 2,015 s, and TiKV 13.8 GB in 183 s.
FoundationDB's own bulk load was not tried.

## Cold adapters

Five restarted adapters cannot take 15,000 a second at once: they read 24,000 records a second from the store instead of 15,000. Without overload control, checkpoints fell behind
(3,360 writes a second waited for the log) and 12 transactions failed. With it, the target latency was too low; [overload.md](overload.md#on-foundationdb-and-separate-machines) has that
change. Later runs began with 25 s or more at a lower rate. Nothing warms a new owner's cache yet.

## Faults

The first series ran on `7e3c245`. Its timelines showed a second dip about 5 s after each outage, and more dips 10 s apart. Overload control restarted its limit from 64 commands,
where about 1,500 are needed, and each of its probes stopped new work for most of a second. `83fafc9` starts the limit at the present load and reuses a remote store's target for 10 minutes.
Four faults then ran again at the same offsets, with three times the regions.

| Fault | Recovery, s: before | after | Seconds below 90%: before | after |
|---|--:|--:|--:|--:|
| Adapter killed | 25 | 9 | 11 | 5 |
| Adapter cut off | 38 | 38 | 13 | 20 |
| Adapter loses power | 14 | 13 | 8 | 4 |
| Log machine killed | 29 | 9 | 14 | 9 |

In the second series the power loss came before the backlog of the partition had drained.

| Miss | Cause |
|---|---|
| Recovery from an adapter's fault | Regions move within 2 s. But four adapters with partly cold caches are at their CPU limit, and the backlog drains only with what is left. After the partition one adapter had 40% of the prewrites and 16,000 queued commands, which held most sessions. The balancer made no step for 20 s; it counts served commands, not queued ones. |
| Recovery from a log's fault | Nothing commits for 5 to 7 s. After the partition and the power loss the rate stayed low for 6 to 8 s more, which was not traced. |
| 200 MB transaction, lock storm | The bulk window is 1 MiB for each store commit, and a commit is ten times as long as on one machine. Inferred, not tested with another window. |
| Backup | A prewrite went from 20 to 350 ms within 10 s, one log's queue reached 1.3 GB, and storage lagged by 2 s. Probably the backup's copy of all mutations starts in one shard. Overload control made it worse: it lowered its limit to 8, although less load did not help. The run ended with 130,542 arrivals unstarted, and the backup was aborted at 3.7 GB. |
| A moved region's pause | The owner's part of a move takes 36 ms, with its checkpoint. The figure of 115 ms also holds the client's backoff. |

The first probe after a start still stalls an adapter. On cluster B it raised the p99 of a 20 s run at 12,000 a second to 2.1 s, when no adapter was overloaded.

## 300 million rows

The run lasted 14 minutes, not 30, on `83fafc9`. None of 12.6 million transactions failed, and the largest adapter had 2.2 GiB.

| Minute | 1-2 | 3 | 4 | 5 | 6 | 7 | 8 | 9-14 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Committed a second | 14,985 | 13,304 | 13,442 | 15,031 | 17,118 | 16,116 | 15,008 | 15,008 |
| Median of the seconds' p99, s | 0.4 | 3.1 | 16.6 | 18.8 | 16.4 | 4.6 | 1.0 | 0.4 to 0.5 |

In the third minute FoundationDB began to move 9.6 GB at over 500 MB/s, and a prewrite went from about 45 to 130 ms. That is above overload control's target of 85 ms, so the gate
held new work back although the store was the cause. Whether the backlog would have been smaller without the gate was not tested. It drained at only 2,000 a second.
Placement meanwhile logged "no valid key found" for a split about every 15 s, which was not traced.

## The previous release

`4bdd5e7` ran once on cluster A after the present build, under another key prefix, 95 s after its import. At 8,000 a second its p99 was 143 ms against 157, and `bill`'s median 100 ms against 84.
The comparison favours it in one way and not in another: it had about 320 regions against over 2,000 left by the splits, and FoundationDB was still moving its data.
A new adapter that is the first ever to register under that release's placement writes a topology header that placement cannot read. An existing cluster is not affected.

## TiKV

At 12,000 a second the three nodes committed 4,527 and failed 7 transactions. They could not reach the PD double by a name that only `/etc/hosts` had, so they were given addresses.
The hot account's run without witnesses had one gap of 3.6 s between commits, which was not traced.

## Not measured

A run of 30 minutes on 300 million rows was started on a later build, and its output was lost before it was read. It counts for nothing.
100,000 regions, and five minutes of twice the capacity, have no figure on FoundationDB.

## The figures of these runs

| Machines × cores | Rows | Adapter | Placement | Storage | Log | Stateless | Storage processes, and the cache of each |
|---|---|---|---|---|---|---|---|
| Cluster A | 30 million | 5 × 8 | 3 × 4 | 12 × 4 | 4 × 4, and a coordinator of 4 | 1 × 8 | 36, 2 GiB |
| Cluster C | 2 million of 27 KB | 4 × 8 | 3 × 3 | 16 × 3 | 5 × 4 | 3 × 4 | 32, 400 MiB |

| Cluster | Offered | Duration | Committed | p50 ms | p99 ms | Adapter cores | Storage cores | Storage writes, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| A, release 4bdd5e7 | 8,000 | 30 s | 7,996 | 46 | 143 | 16.5 | 21.7 | 691 |
| A, release 4bdd5e7 | 15,000 | 20 s | 12,329 | 348 | 11,567 | 17.8 | 24.7 | 993 |
| A | 8,000 | 30 s | 7,975 | 47 | 157 | 13.9 | 11.2 | 338 |
| A | 15,000 | 30 s | 14,990 | 73 | 255 | 18.2 | 12.6 | 472 |
| A | 18,000 | 25 s | 18,004 | 99 | 347 | 19.4 | 14.0 | 588 |
| A | 22,000 | 20 s | 21,392 | 936 | 5,124 | 20.6 | 15.3 | 698 |
| C | 10,000 | 40 s | 10,002 | 16 | 128 | 9.0 | 14.1 | 764 |
| C | 15,000 | 80 s | 15,001 | 24 | 270 | 11.8 | 15.9 | 874 |

Cluster A ran these after its faults, with 11 storage machines. Cluster C ran `wide-rows`, which writes 103 MB/s at 15,000 a second. Each of its storage machines held 10 GB of rows, and its processes used at most 1.5 of its 12 GiB.

### Faults

These ran on cluster A at 13,000 a second, two thirds of its capacity, beside `kvbridge check-history` and with a split and a move every second. **None of 11.3 million transactions failed.** The history of 43,198 transactions and the final check had no violation. The largest adapter grew from 1.3 to 2.6 GiB.

*Outage* is the time until the first second with 90% of the rate. *Recovery* is the time until every later second has it. Without a fault, a second's p99 is about 200 ms, and a client's read of a moving region takes a median of 115 ms.

| Fault | Outage, s | Recovery, s | Worst p99 of a second, s |
|---|--:|--:|--:|
| Adapter killed | 1.9 | **9** | 4.6 |
| Adapter cut off for 10 s | 4.6 | **38** | 10.1 |
| Adapter loses power | 2.8 | **13** | 14.2 |
| Placement leader killed¹ | 1.6 | 1.6 | 2.6 |
| Placement leader cut off for 10 s¹ | 3.0 | **11** | 4.3 |
| Placement leader loses power¹ | 1.6 | 1.6 | 2.7 |
| Log machine killed | 8.9 | **9** | 8.1 |
| Log machine cut off for 10 s¹ | 12.8 | **35** | 12.3 |
| Log machine loses power, keeping its unsynced writes¹ | 14.2 | **45** | 19.0 |
| Storage machine lost for good | none | one second below 90%, after 50 s | 0.5 |

| Bulk work¹ | Duration | Worst p99 of a second, s |
|---|---|--:|
| 200 MB transaction | **18 s** to commit, and 25 s more for its secondary keys | 0.47 |
| 1 million expired locks under 2,000 readers | **34 s** to resolve | 2.4 |
| `fdbbackup`, its first 36 s | **27 seconds below 90% of the rate** | 15.5 |

¹ Measured with an [overload control](../docs/design/commands.md#overload) that reacted to latency, unlike the present one.

### Locks

`freight` ran at 3,000 a second on cluster A for 12 s, and then beside 50 waiters on one account.

| A lock is answered | `bill` p50, ms | `freight` p99, ms | Hand-overs a second |
|---|--:|--:|--:|
| After the store's commit (`--lock-witnesses never`) | 83 | 139 | 13.0 |
| After the witnesses (`always`) | 70 | 110 | 15.4 |
| Before any sync (`--in-memory-pessimistic-locks`) | 49 | 84 | 15.5 |
| By TiKV v8.5.8, from memory | 51 | 112 | 18.0 |

TiKV had three machines of 8 cores, a fifth of cluster A, and the same rows. It held 5,000 a second at a p99 of 178 ms, and committed 7,605 of 8,000. For each core, that is more than cluster A.

Cluster C imported 54 GB in 7 minutes, or 128 MB/s.

### Stand-in store

On cluster C's 121 cores, as 3 log, 16 storage, 9 adapter and 3 placement machines, 30 million rows were imported at 98 MB/s. The final check passed. 300 million rows and 60,000 a second were not run.

| Offered | Committed | p50 ms | p99 ms |
|--:|--:|--:|--:|
| 8,000 | 7,986 | 37 | 129 |
| 15,000 | 15,012 | 53 | 182 |
| 25,000 | 24,507 | 3,803 | 8,376 |
