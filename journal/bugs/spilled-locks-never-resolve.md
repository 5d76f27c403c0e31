# Expired locks of a spilled region are almost never resolved

**Found by** an independent tester (a model). A review (a model's) found the cost of `Spill`.

**Symptom.** Crashed clients left a million locks of 10,000 transactions in one region, or 300,000 beside one transaction of 40,000. Then 228 of 10,000 blocked writes, and none of 3,000, committed in two minutes, and the adapter took 2 to 2.8 GiB.

**Cause.** A spilled lock table had no index by transaction, so each region-wide `ResolveLock` read all locks of the region. Concurrent scans shared the CPU and passed their deadlines together. Separately, `Spill` unlinked each lock under the range's mutex, which took 218 ms for 300,000.

**Fix.** A search that meets 256 locks of other transactions starts to build a `locktable.Index`, apart from its request, and all searches wait for that.

- Up to eight concurrent scans divide the locks into blocks of eight, or one block for a run of one transaction, and list each transaction's blocks. A search reads only those, with at most 256 queries in flight for a region.
- Writes record the keys that they lock from before the scan on. A search also records the keys that it has found, and releases remove both kinds. So a repeated resolution reads nothing.
- All indexes share an eighth of `--lock-table-mib`. Beyond it, blocks or transactions are merged. A transaction whose new keys do not fit causes one more scan when it is resolved.

`Spill` builds a new table from a list of the pending marks. A range deletion of over 32,768 locks spills too, instead of unlinking them.

**Rejected.** One span for each transaction is smaller, but transactions that alternate key by key, as in `lock-storm` or in an index, then still read everything. An index made from the table at the spill needs no scan, but a new owner has no such table, and every large transaction would pay for it.

**The first attempt** had one serial scan, ignored releases, and did not bound the searches. It passed its tests, which counted one search for each transaction, and failed on FoundationDB in two ways. The store returns 80 KB a reply, so a million locks are thousands of serial round trips, and no write committed for over 40 s. And readers send about ten resolutions for each transaction, each of which read its hundred blocks again, until the store's reads timed out.

**Results** on FoundationDB with one copy. The machine had a load average of 100 to 300 on 32 cores, and a store commit took 10 to 45 ms, so the counts say more than the times.

| Load | Before | First attempt | Now | Without a spill |
|---|--:|--:|--:|--:|
| A million locks: writes committed in 120 s | 228 | 2,542 and 2,486 | all in 82 s; 9,080 | all in 120 s |
| 340,000 locks: of 3,000 writes | 0 | 2,621 | all in 39 s | |
| `lock-storm`, 100,000 locks, `--lock-table-mib 8`, splits and moves | | 185 s | 12 s | 4 s |
| Its store queries | | 975,000 | 185,000 | 1,200 |

**The target is still missed.** The full `lock-storm` beside `freight` at 500/s took 53 s on that machine, with `freight`'s p99 at 1.4 s, against 10 s and 50 ms. No table spilled in that run. Bulk commands waited 126,000 s for [the bulk window](../bulk-work.md), and all resolutions together took 127,000 s. While the foreground is busy, that window admits about three transactions of 100 locks for each store commit. It was not measured on a quiet machine.

**Cost and limits.** A lock in memory takes 16 bytes more, and the indexes up to 64 MiB by default. The successors of a split or move build their own index. By calculation, from about three million locks of alternating transactions on one adapter the blocks grow, and soon afterwards each search again reads most of its region. `OpenRange` still copies an unspilled table under its predecessor's mutex.

**Tests.** `TestSearchOfSpilledLocksCostsTheTransactionsOwn`, `TestRepeatedSearchOfAResolvedTransactionReadsNothing`, `TestSearchesShareAScanThatOutlastsItsRequestAndMissesNoNewLock`, `TestLargeIndexIsBuiltByConcurrentScans`, `TestLockIndexIsFreedAfterFailureIdlenessAndRelease`, `TestIndexMissesNoLockWithinAnyBudget` and `TestSpillKeepsPendingMarksAndVisitsNoOtherLock`. `TestSpilledLockTestsCatchBugs` restores the old search and two faults of the index.
