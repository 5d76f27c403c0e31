# Locks that reach the store

**Problem.** A million expired locks raised `freight`'s p99 to a second, and 400,000 only to 116 ms. [Earlier guesses](bulk-work.md#the-lock-storm-with-packed-rows) were the CPUs and the bulk window.

**Method.** FoundationDB with three copies and its files in memory, a quiet 32-core machine, `freight` at 6,000/s on 500,000 rows, and one sample of every process and metric a second. Each figure is from one run.

## Where the time went

| Second after the expiry | 1 | 3 | 5 | 7 | 8 |
|---|--:|--:|--:|--:|--:|
| Store mutations, thousands | 131 | 123 | 108 | 52 | 96 |
| Busiest storage process, % of a core | 77 | 86 | 89 | 100 | 99 |
| Storage queue, MB | 222 | 522 | 782 | 875 | 839 |
| Mean store commit, ms | 7 | 8 | 9 | 101 | 41 |
| `freight`'s p99, ms | 73 | 70 | 93 | 1,008 | 1,073 |

The mutations are the checkpointer's: a lock that outlives a checkpoint is set and cleared as one key, and stays in a storage queue for 5 s at about 1 KB. From 700 MB the adapter's throttle limits the default priority, which the checkpointer shared with the foreground. Bulk commands have the batch priority, but their log records are small, so throttling them changed nothing. A smaller storm ends before the queue is that long, which explains the tenfold step.

A 200 MB transaction has the same cost, and another one. It spills its regions' lock tables, so each key of its prewrites and commits took two store queries.

## Changes

The first two have not been timed, and are only in `experiments/stored-locks/checkpoints-and-loads.patch`.

| Change | Why this form |
|---|---|
| A checkpoint step with over 256 locks commits at batch priority, until the log has 1.75 times its length. | All checkpoints at that priority would keep the log above 1.5 times its length on a busy store, and bulk writes and garbage collection wait from there. |
| 64 or more consecutive clears of locks first read their span, and those with no other lock between them become a range clear. | The lock table would need no read. But it is spilled in exactly the large cases, and it is updated after the overlay, so a delayed publication could lose a lock. |
| A write of eight or more keys reads its stored locks as a range, while at least half of the pairs are its own. | Its latches make a common snapshot of locks and heads unnecessary. The heads then come from the key filter and the cache. |
| A region-wide command takes 512 keys in its first write, and up to 2,048 later. | With rows of 200 bytes, 256 keys held one of TiKV's steps and most of a second, which was read again. Parallel steps were the plan, but a key error must leave exactly TiKV's earlier steps applied, and a step's end depends on all earlier ones. |

The last change alone cut a ResolveLock of 2,048 transactions on a small block cache from 106 round trips to 64.

## Results

The run above had the last two changes, and not the first two.

| Quiet machine, beside 6,000/s | kvbridge | TiKV |
|---|---|---|
| 200 MB transaction: commit, and `freight`'s p99 meanwhile | 2.15 s, 34 ms | 2.13 s, 166 ms |
| Its secondary keys | 7.2 s, 86 ms | 0.8 s, 197 ms |
| Lock storm | 10.4 s, 979 ms | Not run |

The secondary keys probably wait for log space, and so for the checkpointer to write 200,000 locks with their values: the three logs held 430 to 480 MB meanwhile.

The first two changes have only counts from a saturated machine. The three `pipelined` cases of `bench/breadth`:

| | Before | With larger writes | With all four |
|---|--:|--:|--:|
| Store queries, thousands | 203 | 175 | 26 |
| Store mutations, thousands | 440 | 361 | 332 |
| Storage CPU, s | 27 | 27 | 17 |

The mutations also depend on which locks a checkpoint meets. The range clears saved about 60,000, far less than the expected half. A slow sweep has steps of fewer than 64 clears, which may be why.

A storm at a load average of 150 to 250 took 86 s and saved no mutation. It also showed a second fault: status checks rose to 8,000 a second, probably because claims reach their idle timeout of 1 s and every reader then repeats them. 72 `freight` transactions failed, the logged ones with lock wait timeouts. No answer was wrong.

**Next.** Time the storm with the batch priority. It should keep the foreground out of the throttle, and can lengthen the storm. The remaining cost is one key for each lock that is set, which only packing the locks removes.
