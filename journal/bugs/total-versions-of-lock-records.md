# `total_versions` omitted Lock records (fixed in part)

- **Found by** comparison with TiKV. After a Put and a Lock record, a get reported 1, and TiKV 2.
- **Cause.** TiKV counts its iterator's steps. The adapter finds the version in the head, and counted only the seek.
- **Fix.** A Lock record stores TiKV's distance to the last change. If it is the key's newest record and the read can see it, the get adds that distance, or 1 from the distance of 8 at which TiKV follows the reference. A newest Rollback adds 1. The head is already loaded, so there is no further store read.
- **Still open.** The head does not say how many records lie below a Rollback, or below an older snapshot's timestamp. Counting them needs a read of the history table in a get that the cache answers today. Format 1 stores no distance, so its Lock record adds 1. Garbage collection does not lower a stored distance. The coprocessor counts rows.
- **Failed attempt.** Walking the records gave TiKV's count in every snapshot of 39 histories, but [stalled batch gets](counting-steps-stalled-gets.md).
- **Tests.** `TestTotalVersionsCountsLockRecords`; `compareTotalVersions` in `test/reference` compares seven histories with a running TiKV. `TestTotalVersionsCountsLockRecordsOfAnOldSnapshot` and `TestTotalVersionsCountsRollbackRecords` are expected failures.
