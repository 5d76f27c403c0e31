# One corrupt etcd database replaced the two intact ones

- **Found by** an independent tester (a model). After one flipped bit in one member's database, a start of all members or a rolling restart removed an acknowledged key from all three.
- **Cause.** Every start copies the leader's database, bbolt's pages have no checksums, and a learner deleted its replica without a comparison.
- **Fix.** Each member keeps a checksum of the current keys, computed from watch events and saved in `placement.json`. It compares its database with it at a start, before it admits a learner and once a minute. A clean stop adds a checksum of the whole file. A corrupt replica has no log position and is copied again. A learner adopts a copy only if it matches the leader's checksum and its own last one.
- **Rejected.** A vote on hashes: a learner's copy is not independent of its source, so two corrupt copies would outvote the intact one. etcd's `HashKV`: it depends on the compaction revision. bbolt's `Check`: without a stored free list it panics in a goroutine of its own.
- **Replaced** by [checksums in the database](etcd-checksum-omitted-records.md), because superseded values and leases were not covered.
- **Cost.** A temporary copy and a read of the database for each comparison, and up to two manifest writes a second while etcd is written.
- **Tests.** `TestCorruptDatabaseDoesNotSeed`, `TestCorruptLeaderIsNotCopiedInARollingRestart`, `TestMemberKeepsReplicaThatTheCopyContradicts`, `TestFlippedBitIsDetectedOrChangesNoKey`.
