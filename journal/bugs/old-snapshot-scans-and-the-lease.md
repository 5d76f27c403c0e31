# Concurrent scans of an old snapshot cost an adapter its lease

**Found by** an independent tester (a model), on FoundationDB: 40 `COUNT(*)` queries over 40,000 updated rows made heartbeats fail and at worst never finished.

**Cause.** A page sent one query for each of up to 8,192 old versions at once, nothing bounded the sum over all scans, and the queries filled every network thread, including the heartbeat's.

**Fix.** The engine divides a command's queries into parts of at most 512, and each part takes its weight from a pool (`engine/readbudget.go`). Large reads, small reads and large writes have separate pools; small writes and the engine's own reads need none. A page loads at most 1,024 old versions, with range reads where they are dense (`mvcc/coalesce.go`). A read that saturates a network thread never gets the first one.

**Failed attempt.** The bounds alone kept the lease, but with one point read for each row 24 of 64 queries had no result after 90 s on a loaded machine.

**Cost.** Large reads of one adapter queue behind each other, also behind those that wait for an unavailable shard, for up to 10 s.

**Result.** The 64 queries take 10 s, with no failed heartbeat.

`freight` ran alternately with c28cc45 on FoundationDB (100,000 rows, 500 a second, 20 s). The new build had other fixes too, and the load average was 50 to 280 on 32 cores, so the runs cannot exclude a cost of about 10%. In three pairs the adapters' CPU for a transaction was 3.35, 3.06 and 2.85 ms against 3.35, 2.70 and 3.07, and the store reads 0.52 to 0.55 against 0.47 to 0.57. In three earlier pairs their total CPU, including the import, was 9 to 32% higher.

**Tests.** `TestConcurrentScansOfOldSnapshotAreBoundedAndBlockNoSmallCommand`, `TestLargeReadsLeaveTheFirstThreadIdle`. `TestConcurrentBatchGetsStayWithinTheReadBudget` and `TestScanReadsAdjacentOldVersionsWithRangeQueries` cover the budget and the range reads separately.
