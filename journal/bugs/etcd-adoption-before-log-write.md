# A learner adopted a replica whose log was not written

- **Found by** an independent tester (a model), who delayed a learner's log writes, killed it and erased the seed's disk. etcd never started again.
- **Cause.** etcd applies committed entries while it writes them, so one linearizable read does not show that they are on disk.
- **Fix.** A learner passes a second read, which etcd handles after that write, and syncs its database before it adopts. Later entries can still reach the database first, so a seed whose database is ahead of its log ends the log with a snapshot at the database's index.
- **Failed attempt.** Padding the log with empty entries: learners replayed those in place of the writes, and the new checksum rejected their copies.
- **Test.** `TestSeedStartsWithDatabaseAheadOfItsLog` builds the state after the crash. The delayed write itself needs `strace` and is not in CI.
