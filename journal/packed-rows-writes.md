# Writes of packed rows

**Decision.** Every change of packed rows is the same operation: write immutable runs, then replace manifests in one commit. A key is in a segment's runs or in table `h`, never both. [The plan](packed-rows.md#build-plan) had three tiers, four operations and twelve rules; this has one tier and one operation. [Reads](packed-rows-reads.md) are a translation below the overlay.

## What the plan lost

| The plan | Built | Why |
|---|---|---|
| A base that is rewritten in place | The base is the oldest runs. | The same bytes are written. A block that changes needs rules for every cache and for readers that outlive a move; one with an id that is never reused needs none. |
| Plain heads as the newest tier, with tombstones, a flag and a threshold of 8 writes | No such tier. A checkpoint always writes a run, which absorbs runs below one block. | Direct writes raced with the clear of merged heads, and each cold get had a second query. A lone write now costs a block, a manifest and a range clear, where a head was one mutation. |
| Merges as background work with their own pacing | The checkpoint merges while it writes. | The new rows are written once, and the manifest changes once. Slow merges fill the log, which already delays writers. |
| Levels | The oldest run that is small beside all newer ones together | Nothing is stored, and runs of uneven size need no rule. |
| A cut rewrites one block of each run, and both halves share the run. | A cut is a full merge of one segment. | A rewrite in place cannot be staged, so it can exceed a commit. Shared runs cannot be cleared by their prefix. |
| Runs are keyed by sweep, so that small ones share pages. | By their segment's first key | A range deletion stays one commit of fixed size. By sweep it needs a clear for each run, or a list of ids to clear later. |
| Manifests list ids to clear. | A run of several commits is staged as a chunked value is. | The collector of abandoned chunks needed no change. |
| Tails extend the base in place. | A tail is one more base run, up to 16 of them. | See below. |
| Bulk commits write runs. | Only those that append; the others go through the log. | A scattered batch would add a run to every segment that it touches. |

A range now loads only after its incarnation's log has a header. Before, early writes went directly to the tables, which a packed head cannot.

## Tails

The first version started a new segment for a tail of 2 MiB and merged smaller ones. An import sends 100 to 512 KB at a time, so on paper each row would be written three to four times. A segment for each chunk writes once, but makes about 7,000 segments of 5 million rows in place of 400, and each costs a run in every sweep. Appending chunks as ordinary runs looks free, until the first update finds 16 runs of equal size and merges the whole table. So the merge policy counts the oldest disjoint runs as one. It derives that from their bounds, and the format has no such notion.

## Races

`packing_mutation_test.go` removes each rule and names the test that then fails. `packing_test.go` runs seven operations against seven disturbances at every commit: with a crash after it, with the commit held before and after the store, and with an unknown result.

Two orders are easy to get wrong. A split and a range deletion cut while the region serves, and must cut again after its last checkpoint, which can pack an empty gap across the key. And a checkpoint may cover a gap with a segment only after it has read that the gap has no plain head.
