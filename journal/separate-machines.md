# Running on separate machines

The goals were 15,000 transactions a second on 32 server cores and 60,000 on 128, each at a p99 of 100 ms, on 300 million rows. Both were missed. [docs/sizing.md](../docs/sizing.md) has the figures; this entry has what led to them.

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
