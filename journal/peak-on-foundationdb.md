# The peak on FoundationDB and separate machines

The goal was 15,000 transactions a second on 300 million rows, through faults and bulk work. [docs/sizing.md](../docs/sizing.md) has the clusters and the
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
