# The stand-in's commit path

**Problem.** A hot row needs a commit in about 1 ms, and the log's CPU counts against 0.5 ms a transaction. A profile of the leader under `freight` showed 55% in system calls and 7% in Raft, so the cost is rounds of messages and syncs, not bytes or logic.

All figures are from a 32-core machine that other jobs kept at a load average of 35 to 100. Variants ran alternately.

**From the start, not measured alone.** There is no event loop: the goroutine that reads a message steps Raft under a mutex and writes the result with a non-blocking system call. Appends that only carry the commit index are dropped while no storage node follows a follower.

## How to sync

Three writers, each 16 KiB and one sync at a time; the range of three runs.

| Method | p50 | CPU a sync |
|---|---|---|
| Append | 803-821 µs | 223-262 µs |
| Append, `O_DIRECT` | 646-772 µs | 220-230 µs |
| Overwrite | 440-471 µs | 132-134 µs |
| Overwrite, `O_DIRECT` | 417-434 µs | 117-121 µs |
| Overwrite, `O_DIRECT` and `O_DSYNC` | 383-442 µs | 102-110 µs |

The guess was that direct I/O would matter. What matters is avoiding the file system's journal. Segments were already recycled, but a lightly loaded log takes minutes to reach its first recycled segment, and a hot row is a light load. The log now writes zeros ahead. Direct I/O would add about a tenth, and would send catch-up reads to the disk, so it is not used.

`BenchmarkCommit`, 4 KB commits, CPU of all six nodes and the client:

| Writers | Appending: p50 | CPU | Prepared segments: p50 | CPU |
|---|---|---|---|---|
| 1 | 1239, 1312, 1451 µs | 1520, 1633, 1896 µs | 851, 902, 1067 µs | 1151, 1256, 1436 µs |
| 12 | 2065, 2113, 2294 µs | 385, 400, 468 µs | 1198, 1512, 1799 µs | 286, 367, 382 µs |

## Rejected: one Raft round for each sync

An entry that arrives during a sync waits for it anyway, so holding it on the leader looked free and should have saved messages (`experiments/log-hold-proposals.patch`). With 12 writers it saved 3, 12 and 7% of the CPU, and raised p50 by 24, 15 and 8%. The followers' syncs are not in phase with the leader's, so a held entry often misses one.

## Rejected: at most 1,000 rounds a second

On a quiet machine at 12,000 transactions a second, the log takes 0.16 to 0.18 ms a transaction for about 4,000 commits a second. A token bucket for Raft rounds should have cut that (`experiments/log-round-pacing.patch`). With 12 writers, CPU a commit was 390, 345 and 292 µs against 342, 351 and 314 without it, and p50 rose from 1.5-1.7 ms to 2.2-2.3 ms. The load average was near 200, where commits batch by themselves, and it was not tried on a quiet machine. With no gain shown and a certain cost, it is out.

## Rejected: a standby follower

A commit needs only one follower, so the one that acknowledges later can receive its appends in batches (`experiments/log-standby-follower.patch`). The variants were switched every 4 s within a run of `freight`.

| Variant | Syncs a second, with and without | Log CPU, µs a transaction | Cost |
|---|---|---|---|
| 4 ms, always | 2,424, 2,573 against 3,183, 3,254 | 95, 116 against 107, 122 | A lone commit loses the faster of two followers: p99 2.2, 2.2, 5.2 ms against 1.8, 1.9, 2.0 |
| 2 ms, only with several commits in flight | 2,944, 2,991, 2,973 against 3,490, 4,133 | 177, 173, 179 against 178, 170 | Mean commit 2.7 ms against 2.0 to 2.3 in this run, and no difference in another |

The rows are from different runs and rates; the first divides by the offered rate, which the cluster did not reach. The estimate was a third of the log's CPU. But most of the leader's cost is the five or six socket writes of a round, of which this saves one, and the timer adds a wake-up.

## Threads and cores

At 9,000 transactions a second, with the three log and three placement nodes on three cores, the log's threads waited for a core twice as long as they ran. `GOMAXPROCS` 1 instead of 2 lowered the log's CPU from 173-179 to 149-156 µs a transaction, and raised the mean commit from 2.7 to 3.0-3.4 ms. For storage nodes on two cores each, 2 instead of 4 lowered CPU from 209-237 to 177-204 µs with the same read latency. Both were switched together, three times each.
