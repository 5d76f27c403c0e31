# What each speed step gains

Each variant changes one step of commit b0359b7. The runs are `freight` on 1 million rows
in a closed loop of 2 front ends with 128 sessions each, for 4 s after a restart and a 3 s
warm-up. CPU and store operations are medians per transaction.

| Variant | Adapter flags | Rate in three runs | Server CPU ms | Commits | Reads | Queries |
|---|---|---|---|---|---|---|
| Defaults | | 9,366, 16,348, 16,661 | 0.74 | 0.08 | 2.7 | 3.0 |
| No group commit | `--commands-per-commit 1 --commits-in-flight 1024` | 10,588, 11,550, 12,320 | 1.14 | 5.45 | 2.8 | 3.2 |
| No cache | `--cache-mib 0` | 10,239, 10,205, 14,314 | 1.00 | 0.11 | 5.0 | 7.2 |
| No lock table | `--lock-table-mib 0` | 10,471, 10,288, 11,063 | 1.23 | 0.14 | 6.9 | 18.8 |
| No leased reads | `--ownership-check each-command` | 10,901, 11,323, 11,795 | 1.09 | 0.11 | 6.9 | 10.2 |
| Direct mapping | the four above and `--bulk-commits-in-flight 8` | 6,831, 7,190, 6,890 | 2.02 | 5.50 | 7.0 | 25.7 |
| Shared ownership check | `--ownership-check shared` | 10,790, 11,759, 12,319 | 1.03 | 0.13 | 2.9 | 3.3 |
| Pessimistic locks in memory | `--in-memory-pessimistic-locks` | 16,701, 15,957, 17,562 | 0.73 | 0.08 | 2.7 | 3.0 |

- Without any one of the four steps the median rate is 29 to 38% lower; without all, 58%.
- The first round of the first four variants had 93 s of host steal time and the second
  26 s; all others had under 5 s. That probably explains the 9,366.
- The order was fixed: the defaults and the in-memory locks ran first on fresh data, and the
  others on what their predecessors left. This may overstate the differences in rate. The
  operation counts are the firmer result.
- Pessimistic locks in memory gain nothing beyond the spread, and in one run a `bill`
  failed with `PessimisticLockNotFound`, with no fault injected. They stay off by default.
  No other run had an error, and none had a wrong answer.

To repeat a row, with the helper functions of the benchmarks:

```sh
ROWS=1000000 FRONTENDS=2 ADAPTER_FLAGS='--cache-mib 0' bash -c 'source bench/cluster.sh
  start_cluster; load_rows; stop_cluster; start_cluster
  run_load --phase run --sessions 128 --duration 4s; cat "$work_directory/report"'
```
