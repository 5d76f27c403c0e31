# What the fixes since c28cc45 cost `freight`

The bounded reads, the undo records of atomic reads, the check of each message's nesting and the lease's store reads all lie on the main path.

`ROWS=1000000 DURATION=20s bench/freight.sh 6000` ran on the stand-in and an otherwise idle 32-core AMD EPYC virtual machine, alternately for the two commits. No run had an error or a violation.

| Commit | Adapter CPU, ms a transaction | p50, ms | p99, ms |
|---|---|---|---|
| c28cc45 | 0.769, 0.745, 0.746 | 5.58, 5.30, 5.20 | 25.6, 23.6, 23.2 |
| b6067df | 0.763, 0.768, 0.761 | 5.21, 5.31, 5.13 | 23.3, 23.4, 22.0 |

The median adapter CPU is 2% higher, within the range of the earlier commit. The only runs on FoundationDB were [on a busy machine](bugs/old-snapshot-scans-and-the-lease.md).

## With the store checks for hidden pauses

Each timestamp at first [took a store version](hidden-pause-stale-read.md), and a pessimistic prewrite [reads its unlocked keys](bugs/late-prewrite-after-deciding-rollback.md). The same method gave:

| Commit | Adapter CPU, ms a transaction | p50, ms | p99, ms |
|---|---|---|---|
| c28cc45 | 0.743, 0.730, 0.709 | 5.34, 5.09, 4.70 | 24.2, 22.4, 19.9 |
| f29bbb9 | 0.728, 0.697, 0.681 | 8.65, 8.10, 7.81 | 34.2, 30.3, 28.9 |

`test/hot-account.sh` with `--partitions=false --seed 1773523915` passed all six alternating runs on the stand-in:

| Commit | Commits a second | Longest transaction, s |
|---|---|---|
| 5f64fe5, without the checks | 70, 79, 82 | 28.2, 25.8, 25.0 |
| 5f8bf9a | 52, 62, 56 | 35.5, 30.8, 33.2 |

On FoundationDB, sharing the machine at load averages of 14 to 43, the checks used up the margin to the 50 s lock wait timeout, and one run failed on it. At load averages of 45 to 110 they failed both runs, and c28cc45 one of two. These figures still apply while a placement member is down, or there is only one.

| Commit | Commits a second | Longest transaction, s |
|---|---|---|
| c28cc45 | 36, 56, 58 | 44.0, 34.1, 31.9 |
| 3592b85 | 32, 26, 41 | 50.1, 49.5, 49.1 |

## With confirmation by the other members

Timestamps now [take no store version](read-version-for-each-timestamp.md) while all members run. The same methods gave, on the stand-in:

| Commit | `freight` p50, ms | p99, ms | Hot account, commits a second | Longest transaction, s |
|---|---|---|---|---|
| c28cc45 | 6.08, 5.16, 4.95 | 27.9, 22.9, 22.3 | 74, 73, 80 | 27.0, 27.1, 25.4 |
| 34e939c | 8.17, 7.19, 7.75 | 34.5, 28.5, 30.9 | 55, 67, 64 | 33.1, 29.0, 29.7 |

On FoundationDB, while the load average fell from 20 to 9, the hot account passed all six runs:

| Commit | Commits a second | Longest transaction, s |
|---|---|---|
| c28cc45 | 26, 41, 75 | 45.1, 36.3, 26.7 |
| e3d8652 | 42, 51, 65 | 47.1, 35.5, 30.3 |

## Expired locks beside failovers

After an adapter fails, no lock expires for up to 20 s, so that live transactions keep theirs. On the same kind of machine, `fault-suite --partitions=false --rate 500 --rows 200000 --faults kill/adapter --fault-hold 1500ms --workload freight,lock-storm --fault-duration 25s --seed 1478327184` ran alternately on the stand-in, with three kills in each run and no error or violation.

| Commit | Resolving 1 million expired locks, s | `freight`'s p99 meanwhile, s |
|---|---|---|
| c28cc45 | 11.8, 11.8, 10.1 | 1.56, 1.64, 1.65 |
| 896c3a1 | 31.0, 31.1, 15.2 | 1.50, 1.50, 1.51 |

On FoundationDB the comparison ran only at load averages of 60 to 320, where both commits had lock wait timeouts at this size.
