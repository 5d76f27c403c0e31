# A corrupt leader replaced a lagging voter's etcd database

- **Found by** an independent tester (a model), by reading; a test confirmed it.
- **Cause.** The leader verified its database only before it admitted a learner, but etcd also sends it to a voter that has fallen behind the log.
- **Fix.** A member verifies each received database before etcd gets it. After a mismatch it makes the leader verify its own, which then stops.
- **Cost.** A received database is written twice.
- **Test.** `TestLaggingVoterRefusesACorruptDatabase`.
