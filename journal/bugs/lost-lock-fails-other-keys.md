# One lost lock failed other keys of its region

- **Found by** an independent tester (a model), on FoundationDB.
- **How it showed.** The locks of a crashed transaction in the same region could not be resolved, so an update timed out. A scan that ended before the lost key failed, and so did the adapter's whole report of safe timestamps.
- **Cause.** A page decoded all its locks, and failed at the first corrupt one.
- **Fix.** A page ends before a corrupt lock, and only the page that starts at it fails. A search for given transactions skips it, as does their index. `KvScanLock` still fails there, so garbage collection cannot pass the lock. Its region keeps its last safe timestamp, and the others advance.
- **Tests.** `TestScanFailsOnlyWhenItReachesALostLock`, `TestSearchForATransactionSkipsALostLock` and `TestLostLockHoldsBackOnlyItsRegion`.
- **Cost.** None without a corrupt lock.

## Remains

A lock that exceeds one store value has chunks. If one of those is lost, other keys of its region still fail (`TestLostChunkOfALockFailsOnlyItsKey`). A concurrent change of a shared lock gives the same error, so a search that skipped it could miss a live lock. Telling them apart needs a second read of the lock at the chunks' version, which was not built.

A batch of scans fails if one of its spans starts exactly at the lost key, even if the query would have stopped earlier.
