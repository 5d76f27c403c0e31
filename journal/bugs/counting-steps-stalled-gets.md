# Counting `total_versions` stalled gets of cached rows

- **Found by** an independent tester (a model), on FoundationDB, before the release.
- **Symptom.** 40 clients read 4,000 cached rows with a Put and seven Lock records each. The median batch get took 13.6 s, and 0.22 s on c28cc45. In format 1, with 110 Lock records and 120 clients, 10 of 125 did not finish in 100 s. A get of one such row waited for a paused storage server.
- **Cause.** For [an exact count](total-versions-of-lock-records.md), each key took up to four range queries of the history table, which no cache serves.
- **Fix.** The walk is removed, and the count comes from the head again.
- **Not chosen.** A limit on the walked keys of a request leaves the same load when the rows are in many regions. Skipping the walk where the head has a distance leaves it in format 1, and is not exact either.
- **Cost.** The count again differs from TiKV's in an old snapshot, beside Rollback records and for Lock records without a distance. The comparison with TiKV covers seven histories instead of 39.
- **Test.** `TestGetsOfCachedRowsBelowLockRecordsNeedNoStoreRead`.
