# Concurrent scans of an old snapshot cost an adapter its lease

**Found by** an independent tester (a model), on FoundationDB: 40 `COUNT(*)` queries over 40,000 updated rows made heartbeats fail and at worst never finished.

**Cause.** A page sent one query for each of up to 8,192 old versions at once, nothing bounded the sum over all scans, and the queries filled every network thread, including the heartbeat's.

**Fix.** The engine divides a command's queries into parts of at most 512, and each part takes its weight from a pool (`engine/readbudget.go`). Large reads, small reads and large writes have separate pools; small writes and the engine's own reads need none. A page loads at most 1,024 old versions, with range reads where they are dense (`mvcc/coalesce.go`). A read that saturates a network thread never gets the first one.

**Failed attempt.** The bounds alone kept the lease, but with one point read for each row 24 of 64 queries had no result after 90 s on a loaded machine.

**Cost.** Large reads of one adapter queue behind each other, also behind those that wait for an unavailable shard, for up to 10 s.

**Tests.** `TestConcurrentScansOfOldSnapshotAreBoundedAndBlockNoSmallCommand`, `TestLargeReadsLeaveTheFirstThreadIdle`.
