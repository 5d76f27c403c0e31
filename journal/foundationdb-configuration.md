# FoundationDB's configuration

**Problem.** FoundationDB took most of a transaction's server CPU and all of its disk writes. 7.4.11, three copies, on shared
8-core virtual machines. Each variant alternated with its base on one machine. CPU and bytes mostly repeat within 10%; latency does not.

A first round with `freight` at 1,500 a second on three adapters was mostly wasted. The machines were saturated, so group commit
absorbed every change, and about a fifth of the clusters did not start. That ended when `stop` began to wait for its processes.

## Each change alone

`experiments/fdbload` sends fixed rates: 600 log records of 12 KB, 8,000 random keys in sorted batches and 3,000 reads a second.
The base is Redwood with 3 log, 3 storage and 5 stateless processes: 1.05 log, 0.70 stateless and 1.85 storage cores, 230 MB/s
written by storage, and a get's p99 at 60 to 100 ms. Three runs each, unless noted.

| Change | Effect | Kept |
|---|---|---|
| 4 KiB pages | 133 MB/s; storage CPU +4% | yes |
| Storage commit every 0.1 s, on top of 4 KiB pages (two runs) | a get's p99 from 93, 91 to 57, 53 ms; CPU and bytes +5% | yes |
| Storage commit every 2 s | CPU -10%, 203 MB/s; a get's p99 158 to 208 ms | no |
| One stateless process | 0.46 stateless cores | on one machine |
| RocksDB | 78 to 91 MB/s; a get's p99 17 to 20 ms; storage CPU +20% | no, see below |
| 6 storage processes | 3.3 cores and 351 MB/s, probably with data still moving | needed for 12,000/s |
| Proxy batch interval of 3 ms | log and stateless CPU -16%; a commit takes 0.5 ms longer | no |
| No batch delay from idle | none | no |
| Log peek delay of 5 ms | log and storage CPU -6%; storage learns of commits later | no |
| No coalescing delay; keeping updated pages in the cache (two runs) | none | no |

Reads wait for Redwood's commits, which run on the same thread. A log spends 0.6 ms on each commit; only fewer commits reduce that much.

## `freight` with the commit log

2,000 a second, one adapter, 1 million rows, garbage collection, 3 storage processes, two runs each:

| Engine | Storage CPU, ms | Storage writes, KB |
|---|---|---|
| Redwood | 0.42, 0.43 | 27.2, 26.7 |
| RocksDB, on the same machine | 0.62, 0.63 | 20.1, 20.2 |
| Redwood, 4 KiB pages, 0.1 s, on a slower machine where RocksDB had 0.66 | 0.58, 0.54 | 23.1, 22.2 |
| Redwood, 4 KiB pages, 0.05 s, where the default had 0.49 and 0.43 | 0.59, 0.52 | 25.1, 25.5 |

RocksDB's better read latency did not show in transactions, its import was slower, and runs of 40 s leave out most compaction.
One reader thread or no histograms saved it 5 to 10%; reused iterators nothing certain.

## The layouts

`tuned` against `stock`, both with 6 storage processes and data still moving after the import. These are too few runs to show a gain in latency.

| Run | `stock` | `tuned` |
|---|---|---|
| One machine, 2,000/s, two pairs: stateless CPU, ms | 0.28, 0.29 | 0.18, 0.17 |
| storage CPU, ms | 0.70, 0.58 | 0.87, 0.64 |
| storage writes, KB | 36, 36 | **48, 38** |
| p99, ms | 143, 67 | 111, 60 |
| 13 machines, 12,000/s, 2 million rows: stateless cores | 0.94 | 0.57, 0.61 |
| storage cores | 3.8 | 4.4, 4.4 |
| storage writes, MB/s | 358 | 270, 289 |

So `tuned` moves CPU from the stateless processes to storage, and saved bytes only at the higher rate. With 9 storage processes, and our throttle off, it
took 5.1 cores and 330 MB/s, and fell behind in the last seconds, for a reason that was not found.

No run at 12,000/s was clean. `stock` ended with four lock wait timeouts in `bill`, probably because 2 million rows make the
busiest account too hot. The `tuned` runs were stopped while they waited for their last transactions; the one whose progress was
kept held the rate.

## Load of the processes

A storage process uses one core. At 12,000 `freight` transactions a second, six were each 44 to 96% busy, and one process with
all stateless roles was 65% busy. The RocksDB engine wrote a quarter fewer bytes than Redwood with default settings, for 47% more storage CPU.
