# A get's `total_versions` omitted Lock and Rollback records

- **Found by** comparison with TiKV. After a Put and a Lock record, a get reported 1, and TiKV 2.
- **Cause.** TiKV counts its iterator's steps. The adapter finds the version in the head, and counted only the seek.
- **Failed attempt.** Adding the distance that the newest Lock record stores needed no store read, but was wrong in an old snapshot and beside Rollback records.
- **Fix.** After it has its rows, a get walks the records between its timestamp and each version. The keys of a batch get share the store reads. The walk ends where TiKV follows a reference, or after 100 records.
- **Cost.** None if the version is the newest record, has one record above it, or lies below a Lock record with a distance of 8 or more. Otherwise one to four rounds of store reads, also for a cached key. Lock records of format 1 have no distance, so they are walked.
- **Still open.** The coprocessor counts rows.
- **Tests.** `TestTotalVersionsCountsLockRecordsOfAnOldSnapshot`, `TestTotalVersionsCountsRollbackRecords`. `compareTotalVersions` in `test/reference` compares every snapshot of 39 histories with a running TiKV.
