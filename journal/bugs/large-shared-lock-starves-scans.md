# A large shared lock starved scans

- **Found by** an independent tester (a model).
- **Symptom.** While 2,000 changing transactions shared a lock on one row, every read-committed scan of its region failed with `store is unavailable`. With a spilled lock table, all scans did.
- **Cause.** Such a lock is stored in chunks, which each change replaces. A read got the lock's header, and then missed its chunks at a later version, in all 32 attempts.
- **Fix.** Missing chunks of a lock are read again at the version that was the latest when its header was read. Gets and batched scans had the same defect.
- **Test.** `TestReadsFinishWhileChunkedSharedLockChanges`.
