# Locks in runs

**Problem.** Beside `freight`, a million expired locks took 22 to 30 s to resolve, and raised its p99 to 3.5 to 10 s. The secondary keys of a 200 MB transaction raised it to 2 s. A lock that outlives a checkpoint was one store key, and with [its sentinel](bugs/lost-records-read-as-absent.md) cost four mutations. Adjacent keys lie on one storage team, whose queue then [throttles every commit](stored-locks.md). In one storm the mean store commit took 14 ms, and the adapters' profile was flat.

**Decision.** From format 4 the lock table can have segments, like [the heads](packed-rows.md). Reads, merges, cuts, range deletions and `check` were already written for any table, so the change is mostly a policy:

| Rule | Reason |
|---|---|
| A checkpoint packs a gap only if it sets 64 KiB of locks there | A region with plain locks loads in one round trip, and a few locks would cost a run and a manifest in each checkpoint. So `freight` packs none. |
| It converts the gap's plain locks too, up to 256 KiB | A storm's first locks are usually plain. With more, or with a lost one, the gap stays plain. |
| A merge of all runs that leaves at most one block stores plain keys again | A busy region always has some lock, so its segment would never end. |
| A segment whose newer runs could delete most of its oldest is merged in the background | A flush and an append postpone merges, and no later checkpoint need follow. |
| A segment starts at its first lock | See the tester's find below. |
| Segments of locks are never joined, and their gaps are always read | Plain locks can lie between them. |

The manifest proves a packed lock, so it has no sentinel.

## Gain

One 32-core machine, FoundationDB with three copies, `freight` at 8,000 a second on 5 million rows, and nothing else running. The commit and its parent alternated, on two data sets that they shared. Each turn waited 40 s after its start, and then ran both scenarios. The mutations include `freight`'s. No transaction failed and no answer was wrong.

| | Parent | Locks in runs |
|---|---|---|
| 1 million expired locks: resolved after, s | 30.0, 22.1, 21.7 | 15.8, 8.9, 7.2 |
| `freight`'s p99 meanwhile, ms | 10,486, 3,506, 4,489 | 299, 84, 67 |
| Store mutations, millions | 4.7, 4.4, 4.5 | 1.1, 1.0, 1.0 |
| 200 MB transaction: commit, s | 3.0, 2.3, 2.1 | 2.0, 2.5, 2.2 |
| Its secondary keys, s | 9.8, 9.4, 6.4 | 1.7, 2.7, 1.7 |
| `freight`'s p99 during those, ms | 2,196, 1,917, 2,589 | 50, 50, 39 |
| Store mutations, thousands | 900, 880, 912 | 146, 151, 130 |

[Range clears of locks](lock-range-clears.md) were built at the same time, need no change of format, and gained as much for the large transaction. They cannot spare the writes of a storm's locks, so they were not kept.

## Cost

- A load has two more queries for each region, in the same round trip. A region with packed locks reads them in at least two further ones.
- A read of locks at a version whose manifests are not in memory first reads those.
- A damaged block fails the keys of all its locks and the unlocked keys between them, where a lost plain lock fails one. Like any damaged block, it [prevents a cut](bugs/damaged-block-prevents-cuts.md) of its segment.

## Mistakes

- **The first storms took 42 s before the change and 31 s after it, and 15 s of each were the measurement's.** They began 10 s after a restart, when [the expiry watermark](expiry-watermark.md) still stood.
- **The load first asked the directory whether locks are packed.** A background merge can turn them into plain keys between the load's read and that question, and the load would then have missed them. It now takes the manifests from the same snapshot as the plain locks. That was found by reading, and has no test of its own.
- **A segment first covered its whole gap.** An independent tester (a model) removed one of its values and then deleted the table: the deletion had to cut the segment, and failed on the damage. `TestLostBlockOfLocksFailsOnlyItsKeys` now has that case.

## What stands in the way

The target is 10 s with a p99 of 50 ms. The p99 is missed in every run, and the time in one of three. Each of the 800,000 rolled-back keys still gets a plain key in the garbage queue. In one sampled storm those were up to 100,000 mutations a second, the storage queues grew by about 400 MB each, and the mean store commit rose from 3.3 to 5 ms. The queue could be packed like the archive, but an empty value there means a removal, and a marker is empty.
