# After a failover, a scan hid a commit that was over 60 s ahead

- **Found by** an independent tester (a model), on FoundationDB. Partly fixed.
- **Symptom.** A client invented timestamps 10 minutes ahead of placement for a two-phase commit, and the owner crashed. From 60 s later on, a read-committed scan beside a split showed one of the two rows.
- **Cause.** After a failover, the [bound on earlier commits](scan-across-a-move-after-a-future-start.md) is taken as 60 s ahead. But that limit applies only to timestamps that raise `max_ts`.
- **Fix.** Such a scan ends with a region error at a version that is over 5 s ahead of the adapter's newest timestamp.
- **Open.** The commit can still be hidden in the last 5 s before placement reaches its timestamp. An exact bound would have to be stored before each such commit.
- **Cost.** An adapter without a timestamp for 5 s repeats such scans.
- **Tests.** `TestScanAcrossAMoveHidesNoCommitFarAheadOfPlacement`. `TestScanAcrossAMoveHidesNoFutureCommitThatPlacementAlmostReaches` is an expected failure.
