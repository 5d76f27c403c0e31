# Resolving shared locks read a row's history again for each holder

- **Found by** an independent tester (a model), on FoundationDB, before the release.
- **Symptom.** `ResolveLock` of 16 holders on each of 250 recently updated rows took 3 to 4 s instead of 0.1 s, with the rows latched.
- **Cause.** The [limit on held history](history-held-by-a-write.md) keeps a key's records for one timestamp, but each holder has its own.
- **Fix.** The limit applies only above 256 keys, the size of one batch of `ResolveLock`.
- **Cost.** A smaller write keeps one history page for each key until it ends.
- **Test.** `TestResolveLockReadsTheHistoryOnceForAllHoldersOfASharedLock`.
