# Format 4 beside TiKV and release 0.5.0, on a shared host

**Question.** [The earlier figures](final-figures.md) gave 1.4 times TiKV's rate, in format 3 on a quiet Xeon. What does 1964b1db reach?

**Answer.** On this host it only equals TiKV's rate, on three quarters of its server CPU. Most of the difference is probably the host's, because release 0.5.0 is hardly faster here. But the code since that release costs 5 to 12% of the closed loop's rate. No transaction failed, and no answer was wrong. The final check of the tables was not run.

One virtual machine with 32 AMD EPYC vCPUs ran nothing else, while the host took 0.3 to 12% of its time. Both tables have new imports of 5 million rows, two front ends, alternating turns, and runs of 8 s.

## Beside TiKV

The method is [the earlier ladder](final-figures.md#method-a-ladder-in-place-of-a-search). `bench/results/freight-shared-host.txt` has every field.

| | kvbridge | TiKV |
|---|---|---|
| Closed loop, thousands a second | 15.5, 15.5, 16.8 | 13.1, 14.8, 15.0 |
| Its server CPU, ms a transaction | 0.87, 0.86, 0.79 | 1.18, 1.13, 1.10 |
| Median `bill` at 5,000 a second, ms | 26, 37, 23 | 12, 24, 11 |
| p99 at 5,000, ms | 40, 82, 147 | 21, 52, 20 |
| At 8,000 | 41, 45 | 39, 57, 41 |
| At 10,000 | 66, 62 | 73, 42, 65 |
| At 12,000 | 56, 149 | 428, 1,720, 52 |
| At 14,000 | 297 | 177 |

kvbridge's third ladder ended at its first step, which was not traced. An hour earlier, c0e49bd5 had held 12,000 a second for 75 s at a p99 of 35 ms, so the host also changes from hour to hour. [Serial waits](serial-waits.md#what-stands-in-the-way) says what stands in the way.

## Beside release 0.5.0

Each turn had 15 s of warm-up. FoundationDB was still moving the import's data at the first.

| | c1be3fea | 1964b1db |
|---|---|---|
| Closed loop, thousands a second | 16.7, 18.4, 17.2 | 15.7, 17.6, 15.2 |
| Its server CPU, ms a transaction | 0.81, 0.68, 0.78 | 0.84, 0.74, 0.90 |
| Of which the adapters | 0.45, 0.40, 0.45 | 0.48, 0.44, 0.52 |
| Server CPU at 5,000 a second | 1.82, 1.47, 1.49 | 1.88, 1.88, 1.88 |
| p50 at 5,000, ms | 19.0, 12.6, 14.0 | 14.1, 13.5, 13.3 |
| p99 at 5,000, ms | 67, 1,159, 36 | 33, 100, 33 |

The loss was not bisected. Between the two lie [the witnesses for every lock](write-latency.md), format 4's proofs and many bug fixes.

## One hot row

One run each beside 8,000 a second, on c0e49bd5. With 20 waiters kvbridge handed the row over 50 times a second and TiKV 60 times. With 2,000 waiters they did so 56 and 43 times. A lasting queue of 2,000 would thus wait 36 s, where the target is 25. A hand-over is [the rest of a `bill`](hot-row-cycle.md), so it is bound by the same serial waits.
