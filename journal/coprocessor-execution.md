# Coprocessor execution

## Problem

Two loads pull in different directions. `freight` sends thousands of requests a second for 10 to 100 rows, so set-up must be cheap. A filtered aggregate over 10 million rows must reach half of the store's raw scan rate, so the cost per row must be low.

## Row at a time, not vectors

TiKV evaluates column vectors. That was not built here: vectors need per-request buffers, which small requests pay for, and the store delivers rows anyway. The pipeline pushes one row through operators that own their result slots. Decoders only locate columns, and cache the positions while consecutive rows have the same column ids.

Measured with `go test ./internal/coprocessor/executor -bench .` at a load average near 80: 286 to 350 ns a row for the filtered aggregate, with no allocation per row, and 25 to 27 µs for a 10-row request. In the first profile of a running adapter, decoding and evaluation took 28% of the CPU, the read path 47% and the runtime most of the rest. Vectors could therefore gain a fifth at best, so they were not tried.

Paging still ends where TiKV's batches of 32, 64, 128… rows end, because the driver counts rows in the same steps.

## The raw-scan ratio

All figures are from `kvbridge bench-aggregate` on a shared 32-core machine with load averages from 30 to 110. Rates moved by a factor of three with that load, so adapter CPU per row is the steadier figure.

| Step | Adapter CPU per row | Ratio, 15 regions at once | Ratio, one region at a time |
|---|---|---|---|
| First version, just after the import | not recorded | 0.78, 0.63 | 0.46 |
| The same after a restart | not recorded | 0.42, 0.37 | 0.31, 0.36 |
| Read-ahead on a second goroutine | 1.5 to 1.6 µs | 0.46, 0.42, 0.33, 0.40 | 0.39, 0.49, 0.41 |
| Heads decoded in place; store results sized once | 1.07 to 1.2 µs | 0.57, 0.45, 0.53, 0.55 | 0.45, 0.60 |
| The same with `GOGC=400` | 0.82 µs | 0.63 | 0.58 |
| The same with the adapter's heap headroom instead of `GOGC` | 0.79 µs | 0.66, 0.62, 0.65 | 0.56 |

The first result looked like a pass and was not one. The raw scan ran at 5.8 million rows a second just after the import, and at 14 million later on a quieter machine, while the aggregate stayed at 4.6 million.

Read-ahead helps only when few regions are read, which is the usual case with large regions. It overlaps the executor with the store's latency and the decoding of records.

The real cost was garbage: about 350 bytes a row of key states and rows that the scan iterator built for each page, and a pair slice that grew by doubling. Collection and write barriers took a quarter of the CPU. A page without locks is now decoded one head at a time into one reused row, and falls back to the batched path at the first head that needs another store read.

A wrong guess: that uneven ownership came only from the restart. The benchmark now scatters its regions first, but the load balancer moves dozens of them during each run, because a scan in key order makes a different set of regions hot every second. The busiest adapter served about half of the rows. The benchmark leaves the balancer on. In the last measurement, two of the three adapters served 95% of the rows.

## freight

Alternating the two variants gave 3,981/2,008, 2,429/2,362 and 1,621/1,538 transactions a second (scan/coprocessor) while the load average rose from 24 to 67, which says more about the machine than about the code. Running both at once on two data sets exposes them to the same noise: 1,400/1,302, 812/852, 876/838 and 1,270/1,338.

## Checking the checker

The comparison with the naive evaluator found one real defect, a panic when a Limit followed a stream aggregation. It also caught each of four injected ones: a page range that omitted its last key, a wrong NULL result of `IN`, a stale cache of column positions, and a TopN that replaced equal rows.

## Nesting

The generated protobuf decoders recurse without a limit, and Go cannot recover from a stack overflow. A check that treats every length-delimited field as a message would refuse long string constants that happen to parse. The check therefore walks the wire form with a schema taken from the generated structs' tags.

## TiKV's order without its vectors

TiKV runs each function on a whole batch, so its warnings and its first error follow the expression, not the row. With the default limit of 64, even the set of warnings differed.

Vectors were not needed to match that. Every row passes the same sequence of steps, because TiKV evaluates every argument. So a counter numbers the steps, a batch sorts its warnings by step, and an error no longer ends the batch: the one of the earliest step wins.

Comparing these exactly exposed three differences that the looser comparison had hidden:

- A zero date that only the chunk encoder decodes has code 1292, not 10000.
- A stream aggregation computes its results after the whole batch, so an error in accumulating precedes one in an earlier group's result.
- `IN` reorders its operands when it removes the constants.

TopN now moves its heap as TiKV's does, which decides among equal rows. The naive evaluator cannot know that order, so its plans break ties, and the comparison with TiKV lost its tie-breaking column instead. Breaking ties by all columns was a mistake: it decodes every column, so a TopN that dropped undecoded cells passed that test. The plans now use only the handle where they have one.

Continuing a batch after an error also let each row repeat a failed pattern compilation, with a deadline check only every 256 rows. A failure now checks the deadline.

The order of groups was [copied later](bugs/order-of-hash-groups.md). It needs TiKV's hash of each type and the bucket layout of Rust's hash table. That table gave another order with 8-byte probe groups, as on ARM, than with x86-64's 16: for 0 of 1,000 random key sets at up to 14 keys, 44 at 25 keys, 607 at 100 and 810 at 1,000.

## Where a scan's CPU goes

A profile of the integer filter on 150,000 rows gave 6.0 s to the adapters and 4.6 s to the storage nodes. Of the adapters' time, decoding columns and evaluating took 22%, the read path 40% and receiving pages 15%. So a free executor would save an eighth of the total. Read-ahead overlaps evaluation with the read path, but inside the read path the wait for a page and its decoding still alternate.

## Query families beside TiKV

```sh
kvbridge cluster --data-dir /tmp/cluster &
tikv-reference cluster --data-dir /tmp/tikv --base-port 14000 --cores 4 --cache-mib 256 &
go test ./internal/verify/benchmark -run '^$' -bench Families -benchtime 1x -count 3 -cluster-dirs /tmp/cluster,/tmp/tikv
```

The benchmark alternates between the engines, sends one request at a time and compares the results. It fails once either engine has split the table, so start with new clusters. Each figure is kvbridge's divided by TiKV's:

| Query | Rate, 100 rows | Server CPU, 100 rows | Rate, 150,000 rows | Server CPU, 150,000 rows |
|---|---|---|---|---|
| Integer comparison | 1.00 | 2.3 | 0.78 | 3.3 |
| `gb18030_chinese_ci` comparison | 0.66 | 3.1 | 1.20 | 2.1 |
| `COMPRESS` | 0.90 | 2.4 | 0.91 | 2.2 |
| `DATE_ADD`, `DATE_FORMAT` | 0.98 | 2.4 | 0.80 | 2.8 |
| Decimal arithmetic | 1.00 | 2.4 | 1.31 | 1.8 |
| `MD5` | 1.05 | 1.9 | 1.33 | 1.8 |
| `JSON_EXTRACT` | 1.03 | 2.1 | 1.30 | 1.8 |
| `LIKE` | 0.95 | 2.4 | 1.29 | 2.0 |
| `POW` | 0.94 | 2.4 | 0.85 | 2.9 |
| `SIN`, `ASIN` | 0.94 | 2.6 | 0.88 | 2.6 |
| `REGEXP_LIKE` | 1.07 | 2.1 | 0.97 | 2.3 |
| `REGEXP_SUBSTR` | 1.02 | 2.2 | 0.91 | 2.7 |
| `LOWER`, `SUBSTRING` | 0.99 | 2.4 | 1.10 | 2.2 |
| Vector distance | 1.13 | 1.9 | 0.81 | 2.7 |
| Grouped `SUM` | 0.94 | 2.4 | 1.01 | 2.2 |
| TopN | 0.90 | 2.6 | 0.87 | 2.6 |

These are medians of three runs on the stand-in store; the lowest rate in any run was 0.63. The machine was a shared 32-core AMD EPYC with a load average of 20 to 75. CPU time covers all server processes, including their background work. The cheapest queries have the largest gap, because every row first travels from a storage node to an adapter.

## An aggregate beside a raw scan

```sh
kvbridge cluster --data-dir /tmp/cluster &
kvbridge bench-aggregate --cluster-dir /tmp/cluster
```

The benchmark imports 10 million rows of about 120 bytes into 140 regions. It then alternates a raw scan of their store records with this query through client-go, each on 15 regions at once, and checks both results:

```sql
SELECT status, COUNT(*), SUM(amount) FROM charge WHERE depot < 50 GROUP BY status
```

| Regions at once | Raw scan, million rows/s | Aggregate, million rows/s | Ratio |
|---|---|---|---|
| 15 | 4.60 | 3.03 | 0.66 |
| 15 | 5.47 | 3.38 | 0.62 |
| 15 | 4.23 | 2.76 | 0.65 |
| 1 (`--concurrency 1 --repeats 3`) | 1.71 | 0.96 | 0.56 |

Each line has the medians of one invocation. Single runs gave ratios from 0.45 to 0.85. The cluster had three adapters and three storage nodes with four threads each, on one shared 32-core AMD EPYC machine with a load average of 90 to 110, so the rates are far below those of an idle machine. An adapter spends about 0.8 µs of CPU per row.
