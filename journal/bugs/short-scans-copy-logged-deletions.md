# A short scan copies every logged deletion up to its end key

**Found by** two independent testers (models).

**Symptom.** Scans of 7 or 10 rows that end at their table's end, as `WHERE id > ? LIMIT 10` does, took seconds while garbage collection removed deleted rows, or while a large transaction committed its keys in a spilled region. Gets of other regions on that adapter waited as long.

**Cause.** A read first copies the overlay's mutations for its query into a patch, under the overlay's mutex and on the event loop. A patch ended after `Limit` Sets, but took any number of Clears, and their count was added to the limit of the store's query.

**Fix.** A patch also ends after `Limit` + 16 Clears, which count toward the loop's budget of rows. The result can then be empty although the range is not finished. There are two kinds of caller:

- A scan's page, and the two range reads that only replace point reads (`loadLockSpan`, `readRecords`), take one store read and learn the last key that it covers. The scan's next page is twice as long.
- All others need a pair, from one snapshot. They leave the loop and continue in a copy-on-write clone of the overlay's tree, with patches that double. A large page continues until an eighth of it is filled, because the collection of a long history would otherwise get one record in each pass.

The same mistake was in `commitlog.Snapshot`, and in `viewPage`, where a raw scan visited the whole lock table under the range's mutex.

**Rejected.** Capturing the overlay again for the rest of a query would read a page's locks later than its heads, and so miss a commit between the two. Continuing every query in the clone is correct, but the lock query of a short scan then still passes all released locks of a large commit to find its first pair.

**Results** on FoundationDB, on a machine with a load average of 100 to 300 on 32 cores, so only their order of magnitude counts. Each is the worst median of scans over 5 s.

| Scans beside | Before | After |
|---|--:|--:|
| Collection of 500,000 rows, 500 scans a second | 3.5 s | 1 ms |
| The same, 200 a second, on adapters with `--max-procs 2` | 7.7 s | 12 and 6 ms |
| A commit of a million rows | 21 s | 579, 96 and 155 ms |

The run with 579 ms failed the tester's bound of 300 ms. The next was profiled: scans took 4% of the adapters' CPU, and the adapters used under half a core each.

**Cost.** A scan that starts in a long run of deleted rows still reads them until their checkpoint, as TiKV passes tombstones, and now takes about one more store read for each doubling of the run. After a clone, the next writes copy the tree's nodes that they change.

**Tests.** `TestShortScanCostDoesNotDependOnLoggedDeletions` (both directions, transactional and raw) and `TestShortCommandsBesideALargeCommitCopyFewOfItsReleasedLocks` allocated 4.7 and 9.6 MB for each scan before, and now allow 100 KiB. `TestPagesAmongClearsAreBoundedAndCoverTheirRange`, `TestReadThatPassesClearsStaysInItsSnapshot` and `TestLargePageContinuesAfterClears` check the merge.
