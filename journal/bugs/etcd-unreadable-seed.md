# A seed with an unreadable database kept etcd down

- **Found by** an independent tester (a model). With a truncated database, the member with the newest log panicked at every start, and the intact members waited for it.
- **Cause.** The published position described only the log. A member with a corrupt log had the same effect, because it exited before it replaced its published position.
- **Fix.** A member verifies its database before it registers, and registers a corrupt replica without a position. If corruption leaves most members without one, nobody seeds until an operator acts.
- **Tests.** `TestCorruptDatabaseDoesNotSeed`, `TestOthersDoNotWaitForACorruptLog`, `TestOutdatedMemberDoesNotSeedBesideTwoCorruptOnes`.
