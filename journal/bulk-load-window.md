# A bulk load shrank its own window

**Problem.** Inserts of 1,000 rows with an index took 1.9 to 3.4 times TiKV's time. In one run on a busy machine, prewrites and commits took 41 s in all, of which 25 s were waits for [the bulk window](bulk-work.md), although nothing else used the cluster.

**Cause.** client-go's batch of 16 KiB holds about 125 short rows. That is below the 128 keys of a bulk command, and the transaction is below 1,024 keys, so row batches are foreground commands. A single one exceeds the 32 KiB from which the foreground counts as busy, and so does the last batch of a commit. The window then stayed at a sixteenth of its size, and the load's index batches and commits ran one or two at a time.

| Option | Verdict |
|---|---|
| Make those prewrites bulk commands | Not built. Beside a busy foreground they would wait for the window and lose their store priority. |
| Count commands in place of bytes | Not built. Eight sessions have dozens of row batches in progress. |
| **Omit the prewrites of a transaction with 128 keys in the region, and count a commit of 32 keys or more as one small command** | Chosen. Small commands shrink the window as before. |

The cost is that a foreground of only such transactions no longer shrinks the window of a larger one. `TestBulkLoadDoesNotShrinkItsOwnWindow` has the cases.

## Gain

`bench/breadth` on a quiet 32-core machine, FoundationDB with three copies, alternating runs on new clusters, in seconds. TiKV and scale 5 ran once.

| Case | c0e49bd5 | With the change | TiKV |
|---|---|---|---|
| `bulk/insert` | 0.98, 0.60, 0.96 | 0.73, 0.70, 0.81 | 5.9, as the first case on a cold cluster |
| `bulk/insert-ascending-index` | 1.02, 1.01, 0.96 | 0.77, 0.74, 0.69 | 0.51 |
| `bulk/insert-random-index` | 0.90, 0.82, 0.89 | 0.56, 0.61, 0.70 | 0.89 |
| The same at scale 5 | 4.18 | 3.68 | |

Format 4 is no cause: in one run each, the three took 0.93, 1.21 and 1.13 s on c0e49bd5, and 1.14, 2.09 and 1.88 s on 8c913537. `raw/batch-put` took 0.34 s, 0.35 s and on TiKV 0.35 s, so its earlier ratio of 2.2 did not repeat.

## Tried and dropped: marking a region as packed at its load

Until the maintenance pass of each second has marked a newly loaded region as packed, an insert between its segments reads the store for plain keys, although the load has already found none. Marking it in the load cut the store queries of three runs of each case from about 80,000 to between 1,800 and 6,400, and the adapters' CPU by a quarter, on a busy machine.

But it changes only the first second or two after a move, which these cases happen to measure, and at least ten tests need a store read of a new region to order their steps. It is `experiments/packed-at-load.patch`.

## What stands in the way

With an index, commands still wait for the enlarged window for about half of their time. It holds about 5,000 keys of commits, and eight sessions offer 16,000. Ascending keys also put the whole load on one or two adapters, whose profile is flat: the largest parts are the overlay's tree with 9% and the lock table with 8%. A larger window was not tried.
