# The baseline

The commit in `bench/BASELINE` maps each command to one store transaction. These figures
are for `freight` on 5 million rows with 2 front ends and 32 vCPUs, in 60 s runs that
alternate between the commits. Nothing was pinned.

| | Baseline | 7c8d954 |
|---|---|---|
| Highest rate that held p99 ≤ 50 ms, by round | 4,500, 3,800, 4,200 | 12,700, 14,300, 14,300 |
| Server CPU a transaction, ms | 3.53 | 1.07 |
| Adapter, storage, log, placement CPU, ms | 1.47, 1.14, 0.73, 0.19 | 0.54, 0.34, 0.13, 0.05 |
| Store commits | 5.49 | 0.14 |
| Store mutations | 14.9 | 9.5 |
| Store read requests | 6.9 | 2.2 |
| Store queries | 24.5 | 2.3 |
| Read version requests | 6.9 | under 0.001 |
| Loopback traffic, KB | 26 | 15 |
| Disk writes, KB | 21 to 27 | 11 to 12 |
| Loading the rows, s | 43 to 57 | 23 to 25 |

Each round had at most two long runs, 13% higher after a pass and 15% lower after a
failure, so the limits are known to about that step. The baseline's rounds 1 and 3 ended
on a pass, and its limit may be higher. Its 4 s probes at 4,500/s had a p99 of 31 to 37 ms.

CPU per transaction depends on the rate: at 5,000/s, 7c8d954 takes 2.5 to 2.7 ms. Part of
the ratio in the table therefore comes from the larger batches of a higher load.

## With pinned cores

Pinning helps the baseline too, so it got its own search. p99 in ms of single 5 s runs, on a host with about 4% steal time:

| `CORE_PLAN` | 4,700/s | 5,400/s | 6,200/s |
|---|---|---|---|
| none | 119 | 90 | 136 |
| 4 3 5 (chosen) | 63 | 54 | 88 |
| 4 3 4 | 53 | 60 | 283 |
| 3 4 4 | 46 | 66 | 114 |
| 4 4 3 | 98 | 174 | 516 |

That raised its limit from about 4,500 to 5,000. [Performance](../docs/performance.md) has the 60 s runs against dbc6f56.
