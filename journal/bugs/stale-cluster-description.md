# `--cluster-dir` of a killed cluster reached another cluster

- **Found by** an independent tester (a model). After a SIGHUP to `kvbridge cluster`, `drain --cluster-dir` drained an adapter of the next cluster on the same ports.
- **Cause.** Only a clean stop removes `cluster.json`, and readers trusted the file.
- **Fix.** The file counts only while a process holds the directory's lock. The probe takes a shared lock, which a starting process waits for.
- **Tests.** `TestReadInfoRefusesTheFileOfAKilledCluster`, `TestOpenWaitsForTheSharedLockOfIsInUse`.
