# Leased reads

## Problem

An answer that needs no store commit is right only if the adapter still owned the region when it read.

| `--ownership-check` | Proof | Assumes |
|---|---|---|
| `lease` | The lease is still valid after the read. A successor waits longer than the lease before it revokes the fence. | Monotonic clocks run at about the same rate and count suspension |
| `shared` | The fence is read at a version taken after the command arrived. Commands that wait together share one check. | Nothing |

Writes are fenced by the store in both.

## Measurement

```sh
experiments/compare-settings.sh "" "--ownership-check shared"
```

`freight` with 50,000 rows, 8 s after 2 s of warm-up, at 1,000 transactions a second on the stand-in and 500 on
FoundationDB 7.4.11. Each run had a new cluster, the settings alternated, and no run had an error or a violation. Counts are
per transaction, as the mean of three runs. The 32-core machine was shared and badly overloaded, so **trust the counts; times
are only comparable within a table, and differences under 2× are noise** unless all three runs agree.

| Store | Setting | Read versions | Store reads | Adapter CPU, ms | p50, ms | p99, ms | Load average |
|---|---|--:|--:|--:|--:|--:|--:|
| Stand-in | `lease` | 0.00 | 1.92 | 1.24, 1.08, 1.08 | 34, 51, 39 | 124, 272, 171 | 91, 187, 221 |
| Stand-in | `shared` | 0.61 | 2.54 | 1.54, 1.23, 1.14 | 44, 70, 76 | 163, 225, 250 | 97, 195, 208 |
| FoundationDB | `lease` | 0.01 | 2.07 | 3.16, 3.50, 3.39 | 49, 39, 51 | 188, 155, 178 | 224, 172, 226 |
| FoundationDB | `shared` | 0.48 | 2.55 | 2.96, 3.15, 3.51 | 138, 126, 125 | 374, 345, 340 | 248, 182, 213 |

A transaction sends about 6.8 commands, so 8 to 14 of them shared each check. The store work is small, and it falls per
transaction as load rises. The cost is latency: a command waits for the check in progress and then for its own, which is a read
version and a read. `shared` had the higher p50 in all six pairs of runs: 1.3 to 1.9 times on the stand-in, and 2.4 to 3.2 times on
FoundationDB. Across machines it would add at least two round trips to every command; that was not measured.

## Decision

`lease` is the default, [for reads at a timestamp that it covers](hidden-pause-stale-read.md). `shared` stays as a switch for machines whose monotonic clocks cannot be trusted.
