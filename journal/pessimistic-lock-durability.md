# Durable or in-memory pessimistic locks

## Problem

TiKV by default keeps a pessimistic lock only in the leader's memory. That removes a replicated write from each locking
statement: two of them in `scan_event` and three in `bill`, all serial. A lost lock fails its transaction at prewrite. kvbridge
promises that what it acknowledges is durable, so durable locks are the default whatever the result. The question is the price.

## Measurement

```sh
experiments/compare-settings.sh "" --in-memory-pessimistic-locks
```

`freight` with 50,000 rows, 8 s after 2 s of warm-up, at 1,000 transactions a second on the stand-in and 500 on
FoundationDB 7.4.11. Each run had a new cluster, the settings alternated, and no run had an error or a violation. Counts are
per transaction, as the mean of three runs. The 32-core machine was shared and badly overloaded, so **trust the counts; times
are only comparable within a table, and differences under 2× are noise** unless all three runs agree.

| Store | Locks | Mutations | Bytes written | Adapter CPU, ms | p50, ms | p99, ms | Load average |
|---|---|--:|--:|--:|--:|--:|--:|
| Stand-in | durable | 10.6 | 2,284 | 1.24, 1.08, 1.08 | 34, 51, 39 | 124, 272, 171 | 91, 187, 221 |
| Stand-in | in memory | 9.3 | 2,255 | 0.98, 1.04, 1.09 | 56, 38, 31 | 241, 185, 109 | 120, 200, 207 |
| FoundationDB | durable | 11.0 | 2,235 | 3.16, 3.50, 3.39 | 49, 39, 51 | 188, 155, 178 | 224, 172, 226 |
| FoundationDB | in memory | 9.7 | 2,169 | 3.38, 2.90, 3.27 | 39, 70, 32 | 142, 296, 114 | 243, 197, 212 |

In-memory locks save 1.3 mutations a transaction, 12% of them, and 1 to 3% of the bytes. Group commit already puts a lock into a
store commit that other commands need, so the saving in store work is small. What they really save is waiting: 1.1 serial
store commits in the average transaction, and three of `bill`'s four. Latency was lower in four of the six pairs of runs, by 21 to 38%
at p50, and higher in two. The noise is too large to put a figure on it. On a quiet machine the saving is the store's commit
latency times those counts.

One earlier run shows the cost. At 1,000 transactions a second, on a FoundationDB that could not keep up, two transactions
failed with `PessimisticLockNotFound` within 10 s, with no fault injected. No lock's TTL can expire that soon. The likely cause,
not confirmed, is a region that changed owner; TiKV hands such locks over at a planned move, and this switch does not.

## Decision

Durable. The switch stays, off, for clients that retry failed transactions.
