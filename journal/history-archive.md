# An append-only archive of old versions

## Problem

Of 295 random store writes in 100 `freight` transactions, 115 were old versions and garbage markers. Collecting them took as many clears again, and a read of each head. A sorted checkpoint hardly helps: 15 minutes of history at 12,000 transactions a second are about 500,000 pages, and a sweep has 140,000 writes. These are counts and estimates, not measurements.

## Options

| Option | Verdict |
|---|---|
| The previous version inside the head | No further page, but updated rows stay twice as large until a random write removes it. |
| One global sequence, with pointers from the head | Purely sequential, but a range clear would have to be ordered against every adapter's overlay and log. |
| Generations, with a list of timestamp intervals in the head | A Put below newer Lock records falls into an interval whose generation may be collected already. Overlapping intervals fix that, and then a range deletion's leftovers can reappear inside a new interval. |
| Generations, with one exact pointer for each record | Built. A pointer is written with its record, so leftovers are unreachable, and a pointer to a collected record is harmless. |

Only inline Puts are archived. Lock, Rollback and Delete records become garbage when the safe point passes their own timestamp, not their successor's; archiving them made collection inexact. Chunked values would leak under a range clear. A head has at most 8 pointers, and further versions go to the history table, so a key with 1,000 versions is read with one round trip as before.

## What failed

- The generation that contains the safe point was first skipped whenever it was large. A single collection then left garbage, which a client-go test noticed. It is now skipped only when safe points are about a minute apart or less.
- "Large" meant a full first page of 320 keys. A read of packed rows can end before its limit, so with a collection every 10 s that generation was mostly collected key by key again: about half of the 8,700 keys a second in `freight`. The limit is now 32 keys over all pages, because a large cluster has only about a hundred for each region and generation.
- The range clear first ran after the removal of Deletes, which revived rows; see [the commit log](commit-log.md#what-was-wrong).
- A rewritten record moved from the archive to the history table. A protected rollback rewrites the Put that another transaction committed at its start timestamp. A read that held the older head followed its pointer, took the missing record for collected, and returned an older version or no row. "A pointer to a collected record is harmless" holds only if nothing else removes the record. It is now rewritten in place. Letting the reader look in the history table too was rejected: a checkpoint clears the archive's key first.
- Only the removal of a Delete in the history table was forced through the log. A head's Delete could be removed directly while the removal of the Puts below it was only in the log, and a later direct write exposed them to a scan that had outlived a move. The rule now covers every key that has used the history table.
- Once the archive was packed, the first half of a split to collect a generation removed the segment that spans the bound. The other half's adapter then missed commit records above the safe point that it knew, until its next poll or for as long as it could not reach placement, and would have reported a retried commit as failed. A missing record now raises that adapter's collected timestamp, and the write is retried. Waiting for all adapters before the removal was rejected: the collecting region must hide the run's Puts before it removes their Deletes.
- The same removal took the versions of a neighbour that was in a flashback, if the safe point was forced past that flashback's version. An adapter now reads the topology after each new safe point, and does not adopt it while any region has the mark. Skipping only the spanning segment would revive the collecting region's deleted rows, and a search for the affected regions would gain nothing, since client-go's own collection stops at the mark too.
- Every missing record counted as collected, so a lost manifest gave an older version or no row, and a write raised its adapter's collected timestamp past the safe point. Now only a generation below the known safe point is trusted. Otherwise the reader reads the head and the stored safe point again: a range clear needs a later safe point, and a collection by key removes the pointer. The safe point alone cannot decide within its own generation. A closed range gets a region error instead, because its successor's checkpoint clears the record before it writes the head.

## Cost

A range deletion leaves its archived values in the store, unreachable, until the next collection passes them.
