# `freight` after the event loops and packed rows

**Question.** What do the two redesigns give together beside TiKV, and what limits the rate at a p99 of 50 ms now?

**Answer.** The server CPU goal is nearly met, and the rate goal is not: 1.2 times TiKV's, where 2 is the target. The limit is no longer a resource. A writing transaction has a latency floor of over twice TiKV's, and the p99 is about 2.6 times the median at every rate, so 50 ms is reached while a third of the cores are idle.

All runs are from one 32-core Xeon, with 5 million rows, two front ends and garbage collection.

| | 2ffdb44, one run | 6892873 to a2a3257, one run | d0e5e1b, three runs | TiKV, three runs |
|---|--:|--:|---|---|
| Rate at a p99 of 50 ms | none: 57 ms at 1,000 | 10,000 passed, 14,000 failed | 13,000, 12,000, 12,000 | 9,000, 12,000, 10,000 |
| Closed loop, a second | 12,496 | 13,219 | 21,756, 19,601, 18,901 | 15,389, 14,149, 14,310 |
| Server CPU there, ms | 1.35 | 0.74 | 0.60, 0.71, 0.72 | 1.11, 1.25, 1.19 |
| Adapters | 0.69 | 0.33 | 0.34, 0.41, 0.41 | |
| Storage | 0.42 | 0.25 | 0.14, 0.16, 0.16 | |
| Logs and proxies | 0.15 | 0.13 | 0.09, 0.10, 0.10 | |
| Placement | 0.10 | 0.04 | 0.04, 0.04, 0.04 | |
| Disk writes there, KB | 38 | 30 | 19, 18, 18 | 13, 16, 16 |
| p50 near 5,000 a second, ms | 14.0 | 12.6 | 12.2, 12.4, 12.6 | 5.3, 5.3, 6.7 |
| Server CPU there, ms | 2.81 | 1.34 | 1.29, 1.32, 1.36 | 2.79, 2.92, 2.95 |

The second column is no fair figure: stray processes used up to six cores, and FoundationDB was moving 1.2 GB. The first was measured a minute after its import, also during data movement. Its p99 was 20 ms in most seconds at 2,000 a second, and 50 to 70 in every third or fourth.

Half of TiKV's CPU is about 0.58 ms. The adapters are the part that is still over its share: 0.34 to 0.41 ms against 0.27.

## Where a write's time goes

The adapters' metrics over 6.5 s of a closed loop at 19,900 a second, on 56e765c:

| Step | Mean, ms |
|---|--:|
| Prewrite or pessimistic lock, inside the adapter | 8 to 9 (one adapter's locks: 10.5) |
| Its store commit | 4.4 to 4.7 |
| The rest: the wait for the 3 ms tick, reads, and the loops' queues | about 4 |
| A witness batch | 1.4 |
| A store read | 3.9 to 4.8 |
| A get, with its share of store reads | 1.0 to 1.7 |

Each adapter had three loops at about 65%. The witnesses answered a quarter of the locks. Only three of the six storage processes held data then, and they were 70% busy.

## Single settings do not remove it

One run each of 10 s at 16,000 a second, after a restart and 13 s of load. The default's p99 was 55 ms at 15,000 in the first round above, so later runs on this data were slower, for a reason that was not found.

| Adapter flags | p50, ms | p99, ms | Server CPU, ms |
|---|--:|--:|--:|
| None | 26.5 | 87 | 0.78 |
| `--commit-interval 750us` | 26.5 | 86 | 0.83 |
| `--commit-interval 0` | 25.7 | 98 | 0.85 |
| `--lock-witnesses always` | 23.6 | 76 | 0.81 |

## Wrong guesses

- "The commit tick is the floor." Without it the median did not move.
- "The load generator has cost to spare." In a profile at 12,000 a second, nearly all of it was client-go, gRPC and the runtime.
- "The import's wait for `moving_mb=0` means that FoundationDB has settled." It reported 0 while its data distributor was still initializing, and then moved 1.6 GB during the next runs. The final runs followed three more minutes of load.

## Not yet known

- How a transaction's 12 ms at 5,000 a second divide among timestamps, ticks, commits and the client. A trace of single `bill` transactions would show it.
- Why the closed loop fell by 13% over the three rounds, while TiKV's fell by 7%.
- Whether the hot row has become slower. On 400,000 rows the closed loop's p99 was 2 s against 1.1 s before, in one run each on a busy machine.
