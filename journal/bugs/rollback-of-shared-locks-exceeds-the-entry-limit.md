# The rollback of a crashed client's shared locks exceeded the entry limit

**Found by** an independent tester (a model), before a release had it. Twenty transactions shared 600 rows, one crashed, and every region-wide `KVPessimisticRollback` got `RaftEntryTooLarge`. TiKV removes the locks.

**Cause.** A write of a region-wide command takes up to eight of TiKV's steps, but this command applied the limit of one step to all of them. Each shared set is written again whole.

**Fix.** A write takes further steps only while it has no shared set and less than 512 KiB of keys. The first step keeps TiKV's limit.

**Test.** `TestRegionWideRollbackOfSharedLocksKeepsToTheEntryLimit`.
