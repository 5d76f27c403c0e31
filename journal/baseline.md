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

That raised its limit from about 4,500 to 5,000.

## Two series of 60 s runs

[Performance](../docs/reference/performance.md) has the series against 0c77dec. The one before, against 8376393 on another machine of the same kind, was better on both sides:

| Servers | Rate | p99 ms | Server CPU ms | Steal % |
|---|---|---|---|---|
| 8376393 | 15,000 | 24, 23, 24 | 0.74, 0.73, 0.73 | 0.0, 0.0, 0.0 |
| 8376393 | 20,000 | 72, 33, 35 | 0.61, 0.59, 0.60 | 1.9, 0.0, 0.2 |
| 8376393 | 21,500 | 41, 34, 39 | 0.59, 0.57, 0.57 | 0.0, 0.0, 0.0 |
| 8376393 | 23,000; 24,500 | 144; 99 | 0.56; 0.53 | 0.4; 0.1 |
| baseline | 5,000 | 136, 70, 42 | 3.04, 2.95, 2.90 | 3.3, 0.2, 0.1 |
| baseline | 5,300 | 3,009, 99, 39 | 2.95, 2.83, 2.85 | 4.1, 0.1, 0.1 |

At 5,700 the baseline's best p99 in three other runs was 54 ms. The two commits were not alternated with each other. The machine is the likely
cause of the difference: the unchanged front ends cost 3% more in the later series, and the one changed hot path, a storage node's probe, takes at most 0.04 cores.

The stress scenarios of that series were better than those on the slower machine too: 197/s on the hot row, 59/s on the hot account, 8.4 s for the lock storm, and
with 100,000 regions a p99 of 47 ms at 15,000/s and recovery within 2.2 s.
