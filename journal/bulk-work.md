# Isolating bulk work

**Problem.** A 200 MB transaction raised `freight`'s p99 to 1.1 s, although the bulk lane was limited to 32 MiB/s. The limit was a sleep after each commit. Everything before the commit stayed unbounded: client-go sends 128 batches at once, and a batch of the commit phase has about 860 keys, so the adapter read and encoded over 100 MB at once and then held it, latched, in the lane's queue. Large batch gets had no limit at all, and 2,000 of them would use up the admission budget of small reads.

The figures are single runs on 1 million rows, on a 32-vCPU machine whose other jobs used 4 to 9 cores and the same disk. `freight` alone had a p99 of 40 to 150 ms there, so they rank the options and say nothing about a 50 ms limit.

**Choice.** A window on the cost of the bulk commands that run, taken before the latches and held until the commit. It needs no rate that fits the hardware: a slower stage lengthens each command and so lowers the rate.

| 200 MB transaction | Commit, s | Secondary keys, s | Beside |
|---|---|---|---|
| 32 MiB/s after the commit | 7.0, 7.0, 7.5 | 4.0 | 12,000 to 15,000/s, on a quieter day |
| Window of 512 KiB | 7.5, 7.8 | 5.7, 3.3 | 6,000/s, 5,000/s |
| Window of 1 MiB | 9.1, 6.2, 6.6, 4.0 | 4.6, 3.3, 5.8, 3.0 | 5,000 to 8,000/s; the first run had 5% steal |

In the run of 4.0 s the adapters' mean store commit went from 2 to at most 5 ms and their mean store read from 1 to at most 7 ms. The largest adapter grew by 82 MB, `freight`'s own cache fills included. Commits of 128 keys or more now remove their rows from the cache, which before took all 200 MB.

| Lock storm in its own process, beside 3,000/s | Resolved after, s | `freight`'s p50 and p99 in each second of the storm, ms |
|---|---|---|
| 1,024 written and 512 read keys in flight, 16 claims | 7.3 | 63 to 148; 230 to 506 |
| 256 and 256 keys, 6 claims | 11.6 | 15 to 35; 49 to 189 |

A key of a resolution therefore counts three times a key of a prewrite, which gives 341 and 256 keys and leaves the large transaction its window.

**Final settings**, with pinned nodes, in one process with `freight` at 10,000/s:

| Scenario | Time, s | `freight`'s p50 and p99, ms | `freight` alone just before |
|---|---|---|---|
| 200 MB transaction | 3.2, and 2.6 for secondary keys | 20, 154 | 26, 282 |
| Lock storm | 19.5 | 399, 1,873 | 26, 282 |
| Lock storm | 15.3 | 209, 570 | 18, 95 |

Before this work the storm took 30.4 s beside 10,000/s, with a p99 of 14.4 s, though unpinned and with an older store. In the last run each adapter used 2.0 of its 3 cores for `freight` alone and 2.5 to 3.0 during the storm, so a wider window would shorten the storm only at `freight`'s expense.

**A misclassification.** After a region error, client-go sends `txn_size` as 2^64−1. Every such prewrite went to the bulk lane, so splits and moves delayed small transactions by its sleeps. Now only a full batch counts.

**Not built.** A window that follows the foreground's latency. The adapter does not see that latency: under CPU pressure the backlog waits in the connections and in the clients. With `freight`'s median at 270 ms, a prewrite took 6 ms inside the adapter.

**At 15,000/s** on 5 million rows and a machine of its own, two runs each, at 1acb2ec or shortly after and at dbc6f56: the 200 MB transaction committed in 2.7 and 3.1 s, with `freight`'s p99 at 48 and 68 ms against 31 and 44 ms alone. The storm took 27.6 and 29.9 s, with a p99 of 3.4 and 9.7 s. The window therefore isolates a large transaction but not a storm, during which each adapter used 2.7 to 2.8 of its 3 cores.

**Pausing by the run queue, tried and dropped.** The guess was that the adapters' run queues hold the backlog. Each bulk command yielded once and then slept for a multiple of that delay. Beside 13,000/s, in this order on one cluster:

| Multiple | Resolved after, s | `freight`'s p50 and p99, ms | Mean delay, ms | Busiest storage node, of 2 cores |
|---|---|---|---|---|
| 0 | 11.0 | 57, 210 | 0.04 to 0.41 | 1.75 |
| 10 | 12.4 | 805, 1,492 | 0.07 to 0.14 | 1.94 |
| 40 | 24.5 | 1,511, 2,617 | 0.03 to 0.06 | 1.95 |

The delay is far too short to be the backlog. The later runs were worse because storage was still compacting the earlier storms' rows: it saturates first, and that cost comes seconds after the bulk commands have ended, where no window sees it.

At 8376393, whose storage nodes compact less, a storm on a fresh cluster took 8.4 s beside 15,000/s, with a p99 of 275 ms. The 200 MB transaction's p99 was 381 ms in its one run.

## Seeks that passed tombstones

**Problem.** The 381 ms above was not noise. Repeating the 200 MB transaction on one cluster, beside 11,000/s, made `freight`
stall for seconds during the prewrites, on cores that were 40% idle.

**Wrong guesses.** Larger memtables do not delay the log: of 40,000 syncs, none took over 32 ms. Urgent compactions do not
starve the reads either: one stall came with four to six sorted runs.

**Cause.** A storage node spent 64% of its CPU in one seek. The existence checks of a bulk insert share a seek to the next stored key.
The workload deletes its earlier table, and its locks leave tombstones too, so the next stored key can lie behind hundreds of thousands of
dead entries. Every batch passed them again, on its connection's goroutine, ahead of `freight`'s reads.

**Choice.** The seek now stops at the first entry after its key, even a dead one. Pebble stays there, so later absent keys still cost no
seek, and the node's own record of the gap is gone. A range clear is bounded in the same way.

| `freight`'s p99 in consecutive runs, ms | 1 | 2 | 3 | 4 | 5 | 6 | Steal |
|---|---|---|---|---|---|---|---|
| Before, after one earlier such transaction | 56 | 90 | 1,051 | 2,126 | 1,212 | 753 | 0.2 to 1.4% |
| After | 75 | 95 | 78 | 73 | 73 | | 1.4 to 6.1% |

`freight` alone had 43 and 66 ms. The two rows are separate clusters and did not alternate. What remains is CPU: at 15,000/s the
adapter that owns the table goes from 2.2 to 2.8 of its 3 cores. A scratch build then logged every read that held a connection for over 15 ms,
in 220 s with garbage collection. None passed more than 99 entries in a range, so they were preempted, not long.

The lock storm did not gain. Three in a row took 14, 22 and over 20 s on that busy host, and the profile of the third is flat:
a storage node spends 27% on compactions, 26% on reads and 18% on applying the log, at 1.5 to 1.9 of its 2 cores.

## Latches held at batch priority

**Problem.** Seventeen minutes into a run with garbage collection, the rate fell from 15,000 to 2,600 a second for about 200 s, on idle cores and a nearly idle disk. 1,882 transactions failed, the logged ones with `resolve lock timeout`. The cluster's logs were deleted with its directory, so the cause is inferred.

A step of garbage collection holds up to 320 latches until its commit, and the store may refuse batch priority for as long as it likes. The latched keys are the recently written ones, so writers collect behind them until no session is free, and their other keys' locks block readers.

**Test.** A scratch build reported "compactions are behind" for 50 s, beside 4,000/s on 1 million rows. Both variants ran at once on a loaded machine.

| Variant | Rate during the delay | Failed |
|---|---|---|
| Batch priority until it is accepted | falls to 0 | 4 |
| Default priority from the second attempt on | 3,800 to 4,200/s | 0 |

An attempt lasts until its read version expires, so bulk work still gets only one window in 5 s from a store that delays it. Waiting for admission before the latches are taken would hold none at all, but the store contract has no such call.

**The trigger is not confirmed.** The guess is that level 0 had more than 18 sublevels while Pebble, which scores it by its greatest depth, saw nothing to compact. Its metrics showed 10 sublevels at a depth of 6. The delay now also requires a running compaction.

With both changes, a run of 30 minutes on 0c77dec had no stall and no failed transaction. An earlier run of 20 minutes on 1701772 had committed
only 12,600 a second in its first five minutes, at 4.5% steal time. That did not recur. On that machine 15,000/s leaves a fifth of the cores idle, and the
later run's one lasting backlog came in a minute with 5.8% steal time.

## The lock storm with packed rows

On FoundationDB a storm was bound by storage: about 3.3 million mutations, on which the storage processes spent most of their 341 CPU-seconds in one run on a busy machine.
Since [packed rows](packed-rows.md), resolutions pass through the log and their heads are packed. Two runs on a quiet 32-core machine with three copies, beside `freight` at 4,000/s on 200,000 rows:

| Resolved after | `freight`'s p99 meanwhile | Store mutations | Storage CPU, with `freight` |
|--:|--:|--:|--:|
| 11.1 s | 1.4 s | 1.44 million | 35 s |
| 10.4 s | 1.1 s | 1.39 million | 34 s |

That misses 10 s narrowly and 50 ms by far. With 400,000 locks it took 3.9 s at a p99 of 116 ms; why the p99 grows tenfold was not traced.
A [wider window](bugs/expired-locks-delay-other-readers.md) was faster but did not lower that p99. Stored locks are still cleared one by one, which is a million of the mutations.
A range clear for adjacent locks is safe only once no lock is written past the log, and was not built.
