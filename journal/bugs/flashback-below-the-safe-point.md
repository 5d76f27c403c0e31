# A flashback below the safe point deleted rows

**Found by** reading the fix of a neighbour's collection during a flashback, which an independent tester (a model) had shown to delete 998 of 1,000 rows. That fix stops collection at new safe points while any region is marked, and `TestCollectionOfANeighborKeepsTheVersionsOfARunningFlashback` protects it. It left the other order: the safe point passes the version before a region is marked.

**Cause.** A flashback takes a key without a version at its timestamp for one that did not exist, and deletes it. TiKV does the same, and relies on TiDB's check of the safe point.

**Fix.** `KvPrepareFlashbackToVersion` refuses a version below the safe point. It checks before it marks the region, and again afterwards, because a collector can read the topology just before the mark. A repeated request of a marked region is not checked, since the mark has kept its versions.

**Remains.** If the safe point passes the version between the first check and the mark, and the adapter crashes before the second, the repeated request is admitted.

**Test.** `TestFlashbackBelowTheSafePointIsRefused`.
