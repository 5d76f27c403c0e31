# What the fixes since c28cc45 cost `freight`

The bounded reads, the undo records of atomic reads, the check of each message's nesting and the lease's store reads all lie on the main path.

`ROWS=1000000 DURATION=20s bench/freight.sh 6000` ran on the stand-in and an otherwise idle 32-core AMD EPYC virtual machine, alternately for the two commits. No run had an error or a violation.

| Commit | Adapter CPU, ms a transaction | p50, ms | p99, ms |
|---|---|---|---|
| c28cc45 | 0.769, 0.745, 0.746 | 5.58, 5.30, 5.20 | 25.6, 23.6, 23.2 |
| b6067df | 0.763, 0.768, 0.761 | 5.21, 5.31, 5.13 | 23.3, 23.4, 22.0 |

The median adapter CPU is 2% higher, within the range of the earlier commit. The only runs on FoundationDB were [on a busy machine](old-snapshot-scans-and-the-lease.md).
