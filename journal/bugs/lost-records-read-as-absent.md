# Lost locks, log records and intents read as absent

- **Found by** a search (a model) for the mistake behind [the lost manifest](lost-manifest-read-as-no-rows.md), with a test that removes each stored key in turn and compares all answers.
- **How it showed.** A lost log record or header dropped acknowledged commits at the next failover. A lost lock hid a row that its transaction had committed. A lost intent, ingest record or description of a staged run left part of an atomic write. A lost adoption key replayed old values over newer ones. `check` also missed a damaged staged run. On FoundationDB, a scan returned the earlier version of all rows with `problems=0` after table `w` or `g` was cleared.
- **Cause.** No other record referred to these, so their absence was a valid state.
- **Fix.** Chains and sentinels, in format 4. A lost or damaged lock spills its region's lock table, which was meant to fail only its own key, [and did not](lost-lock-fails-other-keys.md). `check` reads the staged runs.
- **Tests.** `TestLossOfAnyStoredKeyChangesNoAnswer`, `TestLostLockFailsOnlyItsKeyUntilARangeDeletion`, `TestLossOfAnyPartAboveTheFloorIsCorrupt`, `TestReadReturnsLostRecordsWithEmptyValues` and `TestFormat3WritesNoSentinelOrChainAndRemovesSentinels`.

## Log records: a chain for each commit slot

Sequence numbers have gaps, commits are concurrent, and the header is written only at a truncation, so neither can list the records. But each slot commits serially, and already writes its marker in every commit. So a record names its slot's previous one, and the marker names the last. That adds no key.

- A single link is not enough. A slot's sequence numbers are not ascending, so a truncation can remove a record and keep its predecessor. The chain keeps every earlier record that exceeds all its successors.
- Markers were collected as soon as their incarnation was revoked. They now stay until its log is deleted.
- Only a final log or one snapshot can be verified. The prefetch of a suspect adapter's log is verified at its adoption.
- Nobody knows the regions of a lost record, so it fails every load, as a malformed record always did.

## The others: a sentinel

Each gets a second, empty key in the same commit. One function adds those to a commit, and one merges them into a read, below the overlay, where a lost record appears with an empty value. So the existing decoders report it, a logged removal overrides it, and `check` needs no code of its own. A record without a sentinel is valid, which spares a migration. Every format clears sentinels, because an adapter can get a region before it has seen format 4.

| Option for locks | Why not |
|---|---|
| A count or digest for each region | A checkpoint does not know whether it replaces a stored lock, and its replay must be idempotent. Splits and range deletions would recount, and a spilled table is never read whole. |
| Each lock names its neighbour | The neighbour's removal would have to rewrite it. |
| No sentinels in checkpoints with many locks | It leaves the largest transactions unprotected. |
| Locks in runs | The manifests would prove them, with fewer keys than before. It needs spilled reads, cuts and the order of a checkpoint to change, and is the way to remove the cost below. |

Only the last was built, [later](../packed-locks.md), and only for many locks.

## Cost

- A get or scan of a region with its lock table in memory reads nothing more, and no read takes another round trip.
- A load has three more queries, and one for each region. A spilled region has one more for each query of locks.
- A log record has about 9 more bytes, and a marker 5.
- A lock that outlives a checkpoint is two keys in place of one, for its write and for its removal. Few locks of short transactions do. Those of a large transaction or a lock storm all can, and [their keys already limit those](../stored-locks.md).

| One run each, on FoundationDB with one copy and a saturated machine | Before | After |
|---|--:|--:|
| The `pipelined` cases of `bench/breadth`: store mutations, thousands | 543 | 983 |
| Their storage CPU, s | 8.2 | 11.1 |
| 40 s of an overloaded `freight`, 250 transactions a second: store mutations, thousands | 20.7 | 21.5 |

## Remains

The search missed [the control records](lost-control-records-read-as-initial.md).

The loss of a key together with its proof, such as a manifest with all its runs (`TestLostSegmentIsAnError`), and of a plain row of format 2 before it is packed. Locks and log records of format 3 have no proof until they end. Each further copy of a proof only moves that limit. A list of the segments in each region's record would cover a cleared pair of tables, but would put a topology change into every checkpoint.
