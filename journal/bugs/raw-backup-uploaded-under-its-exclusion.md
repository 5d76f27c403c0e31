# A raw backup blocked writes, or never completed

- **Found by** an independent tester (a model).
- **Symptom.** Beside overwrites of long values, a `RawPut` took 25 s while S3 stalled, and a backup of 40 MB at 4 MiB/s failed in all five attempts.
- **Cause.** The second pass, which excludes raw writes, also uploaded. The upload ignored the 5 s, and a slower one could never finish. The rate limiter failed before the deadline, with an error that passed for the storage's.
- **Fix.** That pass only fills a queue of 64 MiB, which a goroutine uploads. After 4 s it ends successfully with the keys that it has queued, and the rest of the region is read again. The limiter fails only with its context's error.
- **Cost.** Up to 64 MiB more for each of four tasks. A region that the pass does not read in 4 s consists of several snapshots, as after a split, with one exclusion each. Before, it had no backup unless it was uploaded in 5 s.
- **Not tried.** Keeping replaced chunks while a snapshot is open would avoid both the exclusion and the several snapshots, but changes the raw write path and needs a collector for those chunks.
- **Test.** `TestRawBackupCompletesWhileItsStorageStallsAndRawWritesContinue`. Its first version let the blocked write wait for the S3 request's timeout, and so passed that step without the fix. Once, on a busy machine, the backup ended without a second upload and the test hung. The test now requires the earlier snapshot in that case, which 6 of 96 runs had.
