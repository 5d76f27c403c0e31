# The fault suite inherits an interrupted start's cluster file

- **Found by** an independent tester (a model), twice on FoundationDB.
- **Symptom.** In the directory of an interrupted first `cluster` start, `fault-suite` started nodes on another cluster's data, and failed before any load.
- **Cause.** An interrupted start keeps its store flags, and the suite's check for existing data does not consider them.
- **Wider case.** The suite also accepted an ordinary `cluster` directory, and ran its workloads and its one-minute garbage collection there.
- **Fix.** The suite writes a marker with its cluster file into an empty directory, and refuses a nonempty one without a matching marker. `cluster` still keeps the flags, because forgetting them started a cluster on the wrong store.
- **Tests.** `TestFaultSuiteRefusesADirectoryThatItDidNotCreate`, `TestSuiteDirectoryKeepsItsStore`.
