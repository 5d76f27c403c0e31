# A backup missed the rows of a prepared flashback

- **Found by** an independent tester (a model), from the code.
- **Symptom.** A backup of one table of a prepared region, at a version above the flashback's `commit_ts`, had the 10 rows from before the flashback. The restored rows then landed below its version, so the next incremental backup would omit them too.
- **Cause.** Backups passed the region's mark, as TiKV's do, and relied on the marker lock. That is on the region's first changed key, which can be outside the range.
- **Fix.** A transactional backup obeys the mark like any read: it gets `FlashbackInProgress` unless its version is below the flashback's `start_ts`. It no longer reports the marker for its client to resolve either.
- **Cost.** Such a backup cannot complete before the flashback does. Whether BR retries this region error was not checked.
- **Test.** `TestBackupsBesideAPreparedFlashbackHaveItsRows`.
