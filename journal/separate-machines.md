# Running on separate machines

The goals were 15,000 transactions a second on 32 server cores and 60,000 on 128, each at a p99 of 100 ms, on 300 million rows. Both rates are now at the edge of capacity, and the p99 is missed at every size. [separate-machines-stand-in.md](separate-machines-stand-in.md) has the figures; this entry has what led to them.

## Two series

The second series followed the key filter, inline commands, the capacity-based balancer, cheaper store nodes and overload control. It ran on other machines, with the same row count and 40 front ends, so it shows only their sum.

| Cores | Offered | `d961552`: committed, p99 | `dbc6f56`: committed, p99 |
|---|---|---|---|
| 32 | 15,000 | 11,468, 37 s | 14,707, 13 s |
| 64 | 15,000 | 15,027, 572 ms | 15,039, 306 ms |
| 64 | 30,000 | 17,051, 23 s | 29,965, 751 ms |
| 125 to 128 | 15,000 | 14,986, 369 ms | 14,976, 189 ms |
| 125 to 128 | 30,000 | 30,031, 1,292 ms | 29,985, 281 ms |
| 128 | 60,000 | 40,054, 35 s | 59,480, 6 s; and 37,904, 30 s |

The best p99 of the first series was 167 ms (`34190df`, without its slowest adapter machine), so the floor has not moved.

## Dividing the cores

| Guess | Test | Result |
|---|---|---|
| At 60,000 a second the adapters need the cores | 13 × 5 adapter and 16 × 3 storage cores, then 13 × 4 and 16 × 4 | Wrong: 47,832 against 59,480 a second. Adapters used 2.9 cores in both. A later run of the second division made 46,000 until a storage disk filled, so warm caches or quieter hosts may explain part of it. |
| Storage is short of CPU there | Readings and 40 stack samples of the goroutine that applies the log, on two nodes | Not quite. Nodes used about 2 cores, and lagged by up to 0.45 s with 3 cores and 0.15 s with 4. In about half of the samples `applyBlock` waited for the window's write lock. Every read at a fresh version waits out that lag: 70 to 140 ms, against 20 ms for a commit. |
| Fewer adapters put more commands in a packet | Packets and commands at 5, 8 and 13 adapters | Hardly. 40 front ends keep four connections to each adapter, and each carries 100 to 200 commands a second, so a command is about one packet each way. A tunnel reaches 0.85 of a core at 50,000 packets a second, which sets the least number of adapter machines. Front ends matter more: with 8 of them and 2 adapters, 12,000 a second cost 0.28 ms of adapter CPU each, against 0.63 ms with 40 and 5 (and 30 times the rows). |
| One storage core serves reads sooner with `--max-procs 3` | 32 cores at 15,000 a second | Void: the restart left two nodes catching up, and the run committed 13,240 a second. Reads took 23 ms against 34. |
| 32 cores can be divided better | The 10 adapter cores as 4, 3 and 3, not 5 × 2 | Probably. The data needs 16 storage machines, and log and placement take 6 cores for 1.7 cores of work. Three adapters held 15,000 a second for 45 s on 8.3 cores, not 9.3, at a p99 of 596 ms and up to 69,000 packets a second. The run is not in the table: storage had 2 cores a node, and two lost nodes had not been rebuilt. |

## What the second series found

- **A storage node took up to 95 s to start.** `pebble.Open` starts a due level 0 compaction and then waits for it, and here that is 2 to 4 GB on one thread. Two nodes, both on scratch builds for the import, passed the repair delay and had shards rebuilt elsewhere; an unchanged build took up to 47 s. No compaction now starts during the open, and all 16 nodes started within about a second after SIGKILL.
- **A convoy on one row outlasts overload.** In the second run at 60,000 a second, throughput fell from 46,000 to 16,000, and the last transactions ended four minutes after the load. About 6,500 readers of the busiest shipment's index entries were in `CheckTxnStatus`, and one adapter had 1,670 of them waiting for a latch. The command takes its primary key's latch even if it writes nothing, and the cluster answered about 70 a second. The likely cost is a store read of the key's history under the latch. Lock requests timed out meanwhile. Answering a decided transaction without the latch was not tried.
- **A disk of 24 GB filled** on a node that had lost 40% of its shards to a repair and then regained them: 20 GB were value files. The node stopped with the right error and was rebuilt. `kvbridge_storage_disk_bytes` showed 12.5 GB, so it seems to omit those files. A second node with the same history filled later, and repair then began to fill the rest, so it was postponed with `--repair-delay` for the final checks.
- **The import is slower than before**: 46 to 120 MB/s against 160. The first three storage nodes keep twice their share of shards, because a balancing move copies 10 MiB/s, and one of them reached the level 0 limit that throttles all bulk commits. The import was finished at 240 MB/s with a scratch build that compacts level 0 from 24 sublevels and without pauses, and with 8 bulk commits in flight. Its total of 1,300 s therefore describes no released build.
- **`kvbridge check` had not started reading after three minutes** while one storage machine was silent. `sampleRange` never marks a node suspect, so it waits 1 s for each of its shards. Once that address refused connections, the check began within 15 s.
- **Key filters were still loading** after minutes: 100 to 200 segments a second, and by estimate most of the pairs that adapters read. 630 million keys are about 70,000 segments. All figures include that cost.

The sections below are from the first series.

## Why p99 misses

`bill` is seven serial round trips from the front end: four timestamps, two locks and a prewrite. Each of its three writes adds two more (adapter to log leader, leader to follower) and a sync, and each of its cold keys adds a read. That is about 15 round trips, or 43 ms at 2.7 ms with nothing queued. So the limit allows a round trip of about 6 ms at the tail. Under load these machines had a median of 3 to 8 ms and a p99 of 6 to 19 ms. Even 5,000 a second on 78 cores had a p99 of 148 ms.

| Guess | Test | Result |
|---|---|---|
| Commits wait for one of the three slots | `--commits-in-flight` 3, 8 and 16, alternately | Wrong for the current scheduler; see below |
| The generator wastes time on scheduling | `--max-procs` 3 and 5 against 8, at 3,750 a second a machine | p99 4,460 and 290 ms against 285 ms. CPU fell from 1.0 to 0.75 ms a transaction, but 3 is too few. |
| More adapters shorten the queues | 15,000 a second on 5, 8 and 14 adapters (different clusters) | p99 did not fall, and adapter CPU rose from 0.57 to 0.69 and 1.37 ms a transaction. Fewer commands share a message, and a process that is mostly idle pays a wake-up for each. |
| The log leader's link is the limit | Readings at 40,000 a second | It sent 103 MB/s and used 0.9 cores. Not yet the limit. |
| One slow machine sets the tail | Steal time and round trips, by machine | Right. One adapter machine lost 45% of its running time to steal and took 132 ms a commit against 11 to 24 ms. One such storage machine raised the mean of all reads to 27 ms, because clients kept their preferred replica until 150 ms. Clients now divert reads from a slow replica. With that, without that adapter and with a second placement core, p99 at 15,000 a second fell from 369 to 167 ms; the three were measured only together. |

## Commits in flight

p99 in ms of two runs each, in the order 3, 8, 16, 3, 8, 16:

| Store | 3 | 8 | 16 |
|---|---|---|---|
| Stand-in, 8 adapters, 9,000 a second | 183, 185 | 168, 192 | 161, 274 |
| FoundationDB, 3 adapters, 3,000 a second | 879, 295 | 280, 337 | 309, 265 |

The spread between runs is larger than any difference. On the stand-in, commands a commit were the same at 8 and 16, because the scheduler paces overlapping commits. The default stays 3. The published runs used 8, which was chosen before this comparison.

## What the large data set found

- **Shard balancing** failed in four ways that no smaller run had shown; see [shard-balancing.md](shard-balancing.md). One node filled its disk before the first fix and stopped with the right error, and its shards were rebuilt.
- **The final check** read 700,000 keys a second with 16 scans, so it now uses 64. `kvbridge check` was serial and had not finished 31 million keys after 13 minutes. In parallel it takes 283 s for 39 million. It still reads about four times the data, because each page reads ahead in every table, and one part holds all the documents. [The merged check](stored-data-check.md) fixes both.
- **SIGTERM stalled about 2,000 transactions for 10 s**, probably because clients with cached routes waited to redial the closed port. A stopping adapter now turns clients away for a second first, and the longest transaction took 0.86 s.
- **Ten million rows are too few for 15,000 a second here.** The busiest account is then locked about 10 times a second and held for over 100 ms, so its queue grows until waits time out, with or without a fault. With 300 million rows it gets a quarter of that.
- **Each run starts with a hot spot.** All front ends' new ids fall into each table's last region, and the balancer needs 30 to 60 s to spread them. Short warm-ups measure that, not the steady state.
- **Wide rows, first attempt.** Storage nodes with 3 GiB were killed for memory during the import: the version window could take 2 GiB, and the collector doubled that. `--window-mib` came from this. The resumed import then filled 24 GB disks with 17 GB of rows each, since value files keep up to 30% garbage.

## Mistakes in the measurement

- The first comparison of commits in flight was void. The script took an empty command line for an exited process and restarted adapters while their ports were still bound, so only some ran.
- One series overlapped with load that an earlier, failed series had left running. It showed as a third more mutations a transaction than the workload can produce.
- In the second series, a restart of all storage nodes came directly before a comparison, which made it void.

## Thirty minutes with garbage collection

`freight` ran at 15,000 a second on 10 million rows, with `--gc-interval 30s --gc-life-time 1m`, on 5 adapters of 8 cores and 6 storage machines of 4 (commit `d228b5f`). It collected 43 million keys, and the final check found no violation.

| Minute | Committed a second | Median of the seconds' p99, ms | Failed | Largest adapter, MiB | Largest storage node, MiB | Storage disks, GiB |
|---|---|---|---|---|---|---|
| 5 | 14,979 | 265 | 2,064 | 1,514 | 2,023 | 17.4 |
| 10 | 14,996 | 333 | 3,328 | 1,598 | 2,224 | 24.4 |
| 15 | 14,988 | 338 | 2,352 | 1,606 | 2,207 | 29.3 |
| 20 | 14,984 | 327 | 2,191 | 1,707 | 2,351 | 36.7 |
| 25 | 14,980 | 300 | 2,524 | 1,823 | 2,374 | 42.5 |
| 30 | 14,985 | 352 | 3,725 | 1,705 | 2,486 | 49.7 |

- Disks grow by 530 bytes a transaction and copy, which is about what the workload inserts. Log and placement nodes stay flat in memory and on disk.
- Storage memory rises by a fifth and has not levelled off.
- 0.06% of the transactions fail, and every logged error is a lock wait timeout of `bill`. With so few rows, the busiest account is requested 10 times a second and held for over 100 ms.
