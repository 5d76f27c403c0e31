# Range clears of locks, and locks that a checkpoint omits

**Problem.** Beside `freight`, the secondary keys of a 200 MB transaction took 8 s, and raised `freight`'s p99 to 2 s. With [its sentinel](bugs/lost-records-read-as-absent.md), each lock that meets a checkpoint costs four mutations. They fill FoundationDB's storage queues until [the throttle](stored-locks.md) delays the foreground. The slower the commit is, the more of its locks meet a checkpoint.

Two changes were built and tested. They are `experiments/lock-range-clears.patch`, and gave way to [locks in runs](packed-locks.md), which also covers a lock storm's scattered locks.

- **Omit.** A checkpoint skips a lock of its snapshot if the tables lack the key and the store has a later log entry that clears it. That clear stays in the overlay, because a repeated step must not write the lock without it.
- **Range clears.** For 64 or more consecutive clears, a step reads their span, 2,048 in one round trip, and clears those with no other stored lock between them as a range. [The earlier version](stored-locks.md) read 1 MiB at a time, and saved little because the paced steps were too short. This one lets a run of clears exceed the step's pace.

## Gain of both together

A quiet 32-core machine, FoundationDB with three copies, `freight` at 4,000 a second on 300,000 rows, and alternating runs on new clusters. The counts include `freight` and the final check. No answer was wrong.

| | Before | With the patch | 8c913537, format 3, once |
|---|---|---|---|
| Commit, s | 1.8, 2.0, 2.3 | 2.3, 2.3, 2.3 | 2.5 |
| Secondary keys, s | 8.0, 7.2, 8.5 | 2.3, 2.4, 4.7 | 8.5 |
| `freight`'s p99 meanwhile, ms | 1,384, 2,179, 2,114 | 32, 42, 33 | 113 |
| Store mutations, thousands | 614, 661, 669 | 96, 108, 189 | 410 |
| Storage CPU, s | 23, 21, 32 | 9, 11, 13 | 24 |

So format 4 is a regression here: it did not lengthen the secondary keys, but its mutations start the throttle.

The two changes were not timed apart. On a saturated machine, the range clears alone lowered the mutations from 810,000 to 597,000, and both left 774,000 in a run that the other work slowed far more. Those counts decide nothing.

## Rejected

| Option | Why not |
|---|---|
| Prove adjacency from the sentinels, which spares reading the values | A lock of format 3 has none, and the loss of one sentinel would delete a held lock. |
| Note the adjacency when the commit reads its locks | Another lock can arrive between them and be checkpointed first, and a later checkpoint can repeat the clears. |

## What stands in the way

TiKV's commit writes a short record for each key. kvbridge's moves each value from its lock to its head, so it reads and writes all 200 MB again. Beside a busy foreground a batch of 860 keys exceeds the bulk window and runs alone. On a busy machine, one took 15 to 39 ms to read, 4 ms to execute and 9 to 15 ms to commit.
