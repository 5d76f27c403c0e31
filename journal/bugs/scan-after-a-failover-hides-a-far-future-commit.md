# After a failover, a scan hid a commit that was over 60 s ahead

- **Found by** an independent tester (a model), on FoundationDB.
- **Symptom.** A client invented timestamps 10 minutes ahead of placement for a two-phase commit, and the owner crashed. From 60 s later on, a read-committed scan beside a split showed one of the two rows.
- **Cause.** After a failover, the [bound on earlier commits](scan-across-a-move-after-a-future-start.md) is taken as 60 s ahead. But that limit applies only to timestamps that raise `max_ts`.
- **First fix.** Such a scan ends with a region error at a version that is over 5 s ahead of the adapter's newest timestamp. That left the last 5 s. It stays for the commits of c28cc45, which stores no bound.
- **Fix.** Before a commit that is over 60 s ahead, the adapter raises a bound in the store. A scan that has outlived its region reads that bound, and ends with a region error if it is above the region's last `max_ts`.
- **Cost.** One store read for each scan that outlives its region. After such a commit, all those scans are repeated, as in c28cc45, until placement is 5 s past it.
- **Tests.** `TestScanAcrossAMoveHidesNoCommitFarAheadOfPlacement`, `TestScanAcrossAMoveHidesNoFutureCommitThatPlacementAlmostReaches`, `TestOnlyCommitsFarAheadOfPlacementStoreABound`, `TestScanAcrossASplitIsRepeatedAfterAFutureCommit`.
