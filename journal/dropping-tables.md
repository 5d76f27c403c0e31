# Dropping tables

**Problem.** Dropping a small table took 24 ms against TiKV's 4, on format 4 as before it (0.72 and 0.66 s for 30 tables). TiKV deletes on each node by itself, past its replicated log. kvbridge took these steps in a row:

1. A read that finds the span occupied.
2. The record of the range change: a timestamp, a read version and a commit.
3. A checkpoint, if the region has logged writes.
4. A read, and the commit of the deletion.
5. The completion of the record, which costs as much as step 2.
6. The calls of the two other adapters, which have waited so far. They find the span empty and read the fence.

**Choice.** Step 3 overlaps step 2, because it changes no row. Step 6 overlaps step 5, and the owner's own call still returns only after that. This leaves three serial commits of four. `TestUnsafeDestroyRangeOverlapsItsRecordsWithOtherWork` asserts the order. A table that has been idle for 20 s has no step 3, and gains only the second overlap, which was not timed apart.

## Gain

A quiet 32-core machine, FoundationDB with three copies, three alternating pairs of new clusters with two runs each, in seconds.

| Case | Before | After | TiKV, once |
|---|---|---|---|
| `drop/small-tables` | 0.51, 0.50; 0.61, 0.58; 0.61, 0.56 | 0.37, 0.32; 0.46, 0.41; 0.41, 0.38 | 0.12 |
| `regions/drop` at scale 0.3, once | 0.113 | 0.123 | |

## What stands in the way

| Option | Why not |
|---|---|
| Complete the record after the answer | A crash would leave it pending for 10 minutes after an acknowledged deletion, and so would report a change again and again. |
| Write the first record in the deletion's commit | Not built. One record covers up to 1,024 regions, whose commits are separate. It would save one commit for a single region. |
| Reuse the connections between adapters in step 6 | Not built. The dial already overlaps the owner's work, and up to 128 calls would wait on a connection that commands need. |

Three commits of about 3 ms are already twice TiKV's time.

`regions/drop` stays at 0.33 s for 2,000 regions, against TiKV's 0.03 to 0.1 s. Each region has its own latches, checkpoint and deletion, 128 at a time, and then gets a call from each other adapter, which covers a move between the client's calls. One call for each owner would need a new request between adapters.
