# etcd's checksum omitted superseded values, leases and the applied index

- **Found by** a developer and an independent tester (both models), by reading. After a crash, a flipped bit in an overwritten value or a lease's TTL passed verification and could be copied to all members. One in `consistent_index` made etcd skip log entries or apply them twice.
- **Cause.** The checksum followed watch events and was saved outside the database, so it covered only current keys, up to 500 ms late.
- **Fix.** The database holds a checksum of each key and lease record and one of its metadata, committed with the data. The metadata checksum is appended to etcd's term, which an earlier release overwrites in its first commit; outdated checksums thus never look like corruption. The watch, the periodic manifest writes, the file checksum and the leader's checksum are gone.
- **Rejected.** Rebuilding the database from a checkpoint and the log at each start: it changes every restart, and does not protect a running member. A database in memory: etcd replaces the file by renaming, and an earlier release could not open the directory after a crash.
- **Cost.** 37 bytes for each revision, and a second index build and verification at a seed's start. etcd has no option to wrap its backend, so `injection.go` reaches four private fields; every test of the package fails if an upgrade of etcd changes them.
- **Tests.** `TestEveryChangedOrMissingRecordIsDetected`, `TestSeedWithACorruptAppliedIndexAppliesNoEntryTwice`, `TestCommitDoesNotGiveCorruptMetadataAValidChecksum`, `TestDatabaseThatIsCorruptedWhileItsMemberWaitsDoesNotSeed`, `TestWritesOfAnEarlierReleaseAreNotCorruption`.
