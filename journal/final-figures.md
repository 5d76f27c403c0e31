# The figures of release 0.5.0 on one machine

**Question.** Which targets does the final code meet beside TiKV and 0.4.0 (955d00c), and do the rates of short probes hold for minutes?

**Answer.** [The manual](../docs/reference/performance.md) has the table. The rate at a p99 of 50 ms is 1.4 times TiKV's, not twice, and the server CPU is 0.48 times. 18,000 a second held for five minutes. No run had a violation.

One virtual machine with 32 Xeon vCPUs ran everything, in three conditions:

| Runs | Commit | Condition |
|---|---|---|
| `freight`, overload, `migrate copy` | 16ea0ad3 | Nothing else ran. Steal time was at most 1% where it was recorded. |
| Scenarios, faults, operations at scale 1 and the first 49 at scale 10 | cb1b2681 | Nothing else ran, but steal time was 5 to 18% in the scenarios. It was not recorded for the others. |
| 100,000 regions, wide rows, files, the other operations at scale 10 | cb1b2681; the `pipelined` and `regions` groups had c93ae356's servers | Builds and tests ran too, at load averages of 20 to 600. |

## Method: a ladder in place of a search

A bisection probes other rates in each round, so its points cannot be compared or plotted. The `ladder` measurement of `bench/versus-tikv.sh` offers the same ascending rates in each round, and its highest passing rate replaces the search's result. It continues after a miss, up to twice the limit: TiKV's first round missed 50 ms at 10,000 and 12,000 and then passed at 14,000 and 16,000. The price is a resolution of 2,000 a second, so the ratio of 1.43 could be anything from 1.25 to 1.57.

Each turn was a restart, 20 s of closed loop, and runs of 8 s after 2 s of warm-up. The order was TiKV, kvbridge, 0.4.0. The second and third rounds omitted some rates to save time, and **0.4.0 had only two rounds**, because the three data sets had grown to 65 GB and the disk was nearly full.

## `freight`

`bench/results/freight.txt` has every field of every run, and `python3 bench/versus-report.py` prints its tables. The p99 in ms:

| Offered | kvbridge | TiKV | 0.4.0 |
|--:|---|---|---|
| 3,000 |  |  | 85 |
| 5,000 | 16, 14, 16 | 12, 9, 7 | 96, 59 |
| 8,000 |  |  | 60, 66 |
| 10,000 | 21, 20, 24 | 65, 35, 26 | 99, 111 |
| 12,000 | 24 | 51 | 103 |
| 14,000 | 25, 26, 26 | 29, 48, 31 |  |
| 16,000 | 31 | 38, 64, 53 |  |
| 18,000 | 35, 34, 42 | 132, 762, 152 |  |
| 20,000 | 38, 37, 46 |  |  |
| 22,000 | 62, 59, 56 |  |  |
| 24,000 | 67 |  |  |

- **0.4.0 passed no rate,** although it passed 5,000 to 8,000 on other machines. Its ladder began seconds after a closed loop that left 1 GB in the storage queues, and it wrote 52 to 117 KB a transaction at the first rates. The method is therefore harder on an engine that defers more work. The same effect raises the disk bytes at 5,000 a second for the other two, so the manual omits those.
- **The host decides as much as the code.** Nearly the same code reached 12,000 to 17,000 against TiKV's 10,000 on [a host with steal time](full-size-after-the-redesigns.md#one-machine-after-these-changes). The closed loops were then 19,300 to 22,900 against 12,700 to 15,300.

Each engine had one attempt at five minutes, one step below the median of its ladders. Either might hold more, above all TiKV. `bench/results/freight-held.txt` has every field.

| 300 s, 31 rounds of garbage collection | Rate | p50, ms | p99, ms | Server CPU, ms | Front ends' CPU, ms | Disk writes, KB |
|---|--:|--:|--:|--:|--:|--:|
| kvbridge | 18,000 | 13.3 | 40.4 | 0.64 | 0.50 | 17.4 |
| TiKV | 12,000 | 6.3 | 25.2 | 1.34 | 0.68 | 20.6 |

kvbridge's p99 of single seconds lay between 23 and 97 ms, without a trend. Its largest adapter grew from 3.4 to 4.6 GB. The long run wrote 17.4 KB a transaction where the runs of 8 s wrote 13.2 to 15.7 at that rate, so short runs do understate disk bytes. kvbridge's final check of all tables passed afterwards. It was not run on TiKV and 0.4.0.

## Overload and `migrate copy`

`bench/overload.sh` ran once with `PEAK_SESSIONS=32 PEAK_SECONDS=15 SECONDS_OVER=90 SECONDS_AFTER=15`, without steal time. The peak was 9,875 a second, and the overload kept **7,407, or 75%**, between 6,393 and 8,260 in each tenth of the run. No transaction failed, and the final check passed. The p99 was 7 to 25 ms from the backlog's end, and the largest adapter grew from 971 to 1,796 MB. The peak comes from fresh data, before garbage collection removes anything, which may understate the share.

`ROWS=1000000 bench/import/migrate.sh` copied 452 MB in 1.80, 2.96 and 2.71 s, which TiKV had imported in 18.6, 19.0 and 18.7 s. `compare` took 0.9 to 1.2 s. The ratios of 6.4 to 10.3 flatter the copy: it is small enough for FoundationDB's queues, and on another machine TiKV imported 5 million rows at about twice this rate.

## Scenarios beside `freight` at 8,000 a second

One run each, of 15 s on kvbridge and 20 s on TiKV. No transaction failed. 8,000 is only 40% of the rate that the quiet host allowed later, and not two thirds.

| Scenario | Engine | Steal, % | `freight`'s p50, p99, ms | Result |
|---|---|--:|---|---|
| None | kvbridge, with one log process down | not recorded | 11, 33 | |
| A split and a move a second | kvbridge | 16.9 | 18, 52 | 18 moves; pauses of 31 ms at the median and 54 at most |
| `hot-account`, 20 waiters | kvbridge | 12.5 | 14, 39 | 53 a second; longest 0.58 s |
| | TiKV | 17.9 | 11, 38 | 44 a second; longest 0.82 s |
| `hot-account`, 2,000 waiters | kvbridge | 5.0 | 12, 29 | 77 a second; longest 22.9 s |
| | TiKV | 11.0 | 14, 49 | 30 a second; longest 31.5 s |
| 200 MB transaction | kvbridge | 12.1 | 24, 263 | Commit 3.7 s, secondary keys 15.3 s; the adapter grew by 73 MB |
| | TiKV | 15.0 | 26, 356 | Commit 5.4 s, secondary keys 2.4 s |
| 1 million expired locks | kvbridge | 13.0 | 1,425, 3,834 | Resolved in 32.6 s; the adapter grew by 556 MB |

- **The longest wait of 22.9 s does not show the limit of 25 s.** The run was shorter than one pass through the queue, and 2,000 waiters at 77 a second wait 26 s.
- **The large transaction disturbs `freight` after its commit.** The p99 was 54 ms during the commit and 279 ms during the secondary keys, which took 2.6 to 5.8 s in [earlier runs](bulk-work.md). The cause was not examined.
- TiKV's lock storm did not finish in the available time. The manual has its figure from another machine, at 4,000 a second.

## Faults

One run of `bench/faults.sh 8000` with faults of 9 s. No transaction failed, and the final check passed. The end of each fault cost at most 0.4 s.

| Fault | Seconds until 90% | Lowest second | Longest transaction, ms |
|---|--:|--:|--:|
| `kill:adapter-1` | 1.7 | 899 | 1,843 |
| `kill:placement-leader` | 1.1 | 0 | 1,778 |
| `kill:storage` | 0 | 7,871 | 69 |
| `kill:log` | 1.0 | 832 | 1,475 |
| `kill:commit_proxy` | 1.7 | 0 | 2,195 |
| `freeze:adapter-2` | **not before its end** | 0 | 9,306 |
| `slow:storage` | 0 | 7,855 | 3,965 |
| `freeze:log` | 3.6 | 0 | 4,194 |

The script runs no [watchdog](unreachable-adapter.md), so every session ends up waiting on the frozen adapter's connection. Network cuts and a slow log were not run.

## On the busy machine

These times show only gross effects.

**100,000 regions.** The split took 128 s. The runs with many regions followed a restart, with 20 s of warm-up, so they include loading the regions. The cluster could not carry 3,000 a second at a load average of 200, so two kills there showed only that no transaction failed and that the final check passed.

| Closed loop, 15 s | Load average | A second | Server CPU, ms | Of which adapters, storage | Disk writes, reads, KB |
|---|--:|--:|--:|---|---|
| Few regions | 57 | 6,369 | 0.91 | 0.44, 0.22 | 18, 3 |
| 100,333 regions | 227 | 1,562 | 3.43 | 1.67, 1.17 | 29, 26 |

**Wide rows.** `wide-rows` had 1.6 GB and ran at 1,500 a second, alternately for 6 s. Each copy had about 330 MiB of caches: `--cache-mib 16` in adapters, 96 MiB in each storage process, and 320 MiB in TiKV. TiKV also reads through the kernel's page cache, which held all its data and which FoundationDB bypasses.

| ms | kvbridge | TiKV |
|---|---|---|
| A read's p50 | 4.2, 3.7, 2.3 | 1.7, 2.0, 1.8 |
| A read's p99 | 72, 192, 18 | 9, 39, 13 |
| An update's p50 | 26, 26, 14 | 8, 22, 9 |

**Files.** `bench/import` with 512 MiB reached 102, 79 and 72 MB/s, and on TiKV 97, 70 and 81. [The quiet runs](import.md#speed-beside-tikv) are the better comparison.

## Other operations

`bench/breadth`, one run each, in seconds. The geometric mean is 0.87 at scale 1 and 0.80 at scale 10. The [earlier 0.69](breadth.md) covered mostly reads, and the first 49 cases at scale 10 have 0.60. From `small-writes` on, scale 10 ran on the busy machine. Single runs vary: `timestamps/serial` has 1.04 and 1.99 for the same work.

| Case | Scale 1: kvbridge | TiKV | Ratio | Scale 10: kvbridge | TiKV | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| `timestamps/serial` | 0.259 | 0.250 | 1.04 | 4.492 | 2.261 | **1.99** |
| `timestamps/concurrent` | 0.347 | 0.259 | 1.34 | 3.893 | 2.787 | 1.40 |
| `table/get-serial` | 0.336 | 0.583 | 0.58 | 9.218 | 6.387 | 1.44 |
| `table/get-concurrent` | 0.200 | 0.320 | 0.62 | 3.114 | 2.830 | 1.10 |
| `table/get-max-timestamp-serial` | 0.434 | 0.602 | 0.72 | 4.651 | 5.814 | 0.80 |
| `table/get-max-timestamp-concurrent` | 0.348 | 0.350 | 0.99 | 4.087 | 3.136 | 1.30 |
| `table/batch-get` | 0.259 | 0.228 | 1.14 | 3.539 | 3.048 | 1.16 |
| `table/index-lookup` | 0.107 | 0.221 | 0.48 | 1.204 | 1.607 | 0.75 |
| `table/short-range` | 0.095 | 0.232 | 0.41 | 0.966 | 2.007 | 0.48 |
| `table/count` | 0.039 | 0.089 | 0.44 | 0.318 | 1.076 | 0.30 |
| `table/filter` | 0.053 | 0.123 | 0.43 | 0.505 | 1.371 | 0.37 |
| `table/grouped-sum` | 0.060 | 0.139 | 0.43 | 0.493 | 1.426 | 0.35 |
| `table/top-n` | 0.046 | 0.127 | 0.36 | 0.352 | 1.289 | 0.27 |
| `table/index-count` | 0.309 | 0.388 | 0.80 | 1.198 | 3.916 | 0.31 |
| `table/select-all` | 0.274 | 0.360 | 0.76 | 2.419 | 3.516 | 0.69 |
| `table/scan-forward` | 0.582 | 1.298 | 0.45 | 5.767 | 16.653 | 0.35 |
| `table/scan-reverse` | 0.593 | 1.754 | 0.34 | 6.091 | 10.470 | 0.58 |
| `table/analyze` | 0.202 | 0.200 | 1.01 | 0.386 | 0.671 | 0.58 |
| `table/analyze-index` | 0.132 | 0.128 | 1.03 | 0.722 | 1.875 | 0.39 |
| `table/checksum` | 0.015 | 0.029 | 0.52 | 0.128 | 0.463 | 0.28 |
| `coprocessor-cache/count` | 0.052 | 0.067 | 0.78 | 0.339 | 0.528 | 0.64 |
| `wide-6kb/get` | 0.323 | 0.354 | 0.91 | 9.526 | 14.500 | 0.66 |
| `wide-6kb/count` | 0.310 | 0.192 | **1.61** | 0.457 | 1.276 | 0.36 |
| `wide-6kb/filter` | 0.032 | 0.095 | 0.34 | 0.151 | 0.657 | 0.23 |
| `wide-6kb/scan` | 0.224 | 0.109 | **2.06** | 1.524 | 1.616 | 0.94 |
| `wide-6kb/insert` | 0.095 | 0.066 | 1.44 | 1.080 | 0.922 | 1.17 |
| `wide-27kb/get` | 0.123 | 0.125 | 0.98 | 3.195 | 4.179 | 0.76 |
| `wide-27kb/count` | 0.130 | 0.097 | 1.34 | 0.201 | 0.592 | 0.34 |
| `wide-27kb/filter` | 0.032 | 0.048 | 0.67 | 0.059 | 0.620 | 0.10 |
| `wide-27kb/scan` | 0.115 | 0.118 | 0.97 | 1.392 | 1.425 | 0.98 |
| `wide-27kb/insert` | 0.091 | 0.071 | 1.28 | 1.212 | 0.944 | 1.28 |
| `wide-200kb/get` | 0.063 | 0.042 | 1.50 | 0.932 | 0.593 | **1.57** |
| `wide-200kb/count` | 0.046 | 0.075 | 0.61 | 0.081 | 0.136 | 0.60 |
| `wide-200kb/filter` | 0.009 | 0.038 | 0.24 | 0.018 | 0.325 | 0.06 |
| `wide-200kb/scan` | 0.087 | 0.097 | 0.90 | 1.231 | 1.052 | 1.17 |
| `wide-200kb/insert` | 0.091 | 0.091 | 1.00 | 0.860 | 0.762 | 1.13 |
| `one-update/old-filter` | 0.198 | 0.092 | **2.15** | 2.106 | 0.729 | **2.89** |
| `one-update/old-scan` | 0.435 | 0.942 | 0.46 | 5.322 | 28.330 | 0.19 |
| `one-update/old-get` | 0.061 | 0.071 | 0.86 | 1.713 | 0.699 | **2.45** |
| `one-update/newest-filter` | 0.038 | 0.086 | 0.44 | 0.342 | 0.788 | 0.43 |
| `many-versions/old-select-all` | 0.554 | 1.321 | 0.42 | 1.655 | 1.666 | 0.99 |
| `many-versions/old-get` | 0.065 | 0.068 | 0.96 | 0.489 | 0.730 | 0.67 |
| `many-versions/old-batch-get` | 0.204 | 0.138 | 1.48 | 2.025 | 1.860 | 1.09 |
| `many-versions/newest-select-all` | 0.210 | 1.005 | 0.21 | 0.650 | 1.063 | 0.61 |
| `many-versions/newest-get` | 0.054 | 0.071 | 0.76 | 0.435 | 0.886 | 0.49 |
| `deleted-rows/limit` | 0.131 | 0.223 | 0.59 | 0.928 | 1.551 | 0.60 |
| `deleted-rows/count` | 0.126 | 0.226 | 0.56 | 0.663 | 1.520 | 0.44 |
| `deleted-rows/scan-reverse` | 0.070 | 0.324 | 0.22 | 0.742 | 2.468 | 0.30 |
| `deleted-rows/dequeue` | 0.977 | 1.453 | 0.67 | 4.415 | 9.264 | 0.48 |
| `small-writes/insert-serial` | 1.210 | 0.725 | **1.67** | 16.749 | 14.732 | 1.14 |
| `small-writes/update-serial` | 1.011 | 0.676 | 1.50 | 16.718 | 8.868 | **1.89** |
| `small-writes/duplicate-key-serial` | 0.715 | 0.643 | 1.11 | 4.504 | 5.584 | 0.81 |
| `small-writes/lock-serial` | 0.687 | 0.484 | 1.42 | 9.323 | 6.866 | 1.36 |
| `small-writes/hot-row` | 0.611 | 0.800 | 0.76 | 9.285 | 12.336 | 0.75 |
| `locks/acquire` | 0.105 | 0.102 | 1.03 | 1.744 | 1.581 | 1.10 |
| `locks/rollback` | 0.022 | 0.025 | 0.88 | 0.464 | 0.554 | 0.84 |
| `locks/count` | 0.160 | 0.189 | 0.85 | 2.704 | 2.823 | 0.96 |
| `locks/update-and-commit` | 0.190 | 0.198 | 0.96 | 3.033 | 4.101 | 0.74 |
| `bulk/insert` | 0.982 | 0.735 | 1.34 | 17.361 | 9.360 | **1.85** |
| `bulk/insert-ascending-index` | 1.246 | 0.590 | **2.11** | 18.901 | 6.309 | **3.00** |
| `bulk/insert-random-index` | 1.433 | 0.770 | **1.86** | 22.351 | 6.546 | **3.41** |
| `bulk/insert-one-transaction` | 0.327 | 0.369 | 0.89 | 4.336 | 3.172 | 1.37 |
| `bulk/update` | 0.331 | 0.266 | 1.24 | 4.834 | 3.321 | 1.46 |
| `bulk/delete` | 0.238 | 0.320 | 0.74 | 3.905 | 6.857 | 0.57 |
| `pipelined/insert` | 1.198 | 3.194 | 0.38 | 16.386 | failed |  |
| `pipelined/update` | 2.731 | 5.771 | 0.47 | 31.384 | not finished |  |
| `pipelined/rollback` | 0.909 | 3.667 | 0.25 | 16.140 | not finished |  |
| `raw/batch-put` | 0.512 | 0.232 | **2.21** | 4.082 | 5.580 | 0.73 |
| `raw/get` | 0.306 | 0.200 | **1.53** | 5.304 | 5.833 | 0.91 |
| `raw/batch-get` | 0.193 | 0.138 | 1.40 | 4.477 | 4.295 | 1.04 |
| `raw/scan` | 0.312 | 0.276 | 1.13 | 2.496 | 2.307 | 1.08 |
| `raw/put` | 0.353 | 0.232 | **1.52** | 3.576 | 2.740 | 1.31 |
| `drop/small-tables` | 0.903 | 0.155 | **5.83** | 10.512 | 1.313 | **8.01** |
| `drop/large-table` | 0.085 | 0.247 | 0.34 | 0.503 | not finished |  |
| `regions/split` | 10.319 | 1.967 | **5.25** | 7.316 | 7.238 | 1.01 |
| `regions/insert` | 1.842 | 1.821 | 1.01 | 11.782 | 12.007 | 0.98 |
| `regions/lookup` | 0.405 | 0.241 | **1.68** | 1.857 | 1.036 | **1.79** |
| `regions/count` | 0.117 | 0.129 | 0.91 | 1.403 | 1.343 | 1.04 |
| `regions/lock-scan` | 1.625 | 1.598 | 1.02 | 8.306 | 8.594 | 0.97 |
| `regions/update-one-transaction` | 1.921 | 1.600 | 1.20 | 9.427 | 10.136 | 0.93 |
| `regions/drop` | 0.387 | 0.100 | **3.87** | 3.986 | 0.824 | **4.84** |

TiKV's pipelined insert at scale 10 failed with "region unavailable". Its unfinished cases reached the time limit of the whole command.

## What went wrong

- Scale 10 takes about 20 minutes, and the guess was 7. A time limit killed the program before its report, so those figures come from its progress lines.
- `foundationdb-cluster.sh restart` skipped a process. It searched `/proc/PID/cmdline` with `grep`, and in a new PID namespace `grep` itself had the stored id. `versus-tikv.sh` noticed the missing process, and the comparison now runs in the shell itself.
