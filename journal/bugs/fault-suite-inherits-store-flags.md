# The fault suite inherits an interrupted start's cluster file (open)

- **Found by** an independent tester (a model), twice on FoundationDB.
- **Symptom.** In the directory of an interrupted first `cluster` start, `fault-suite` started nodes on another cluster's data, and failed before any load.
- **Cause.** An interrupted start keeps its store flags, and the suite's check for existing data does not consider them.
- **Open.** No fix was tried, and no test in CI shows it. Keeping the flags stays, because forgetting them started a cluster on the wrong store.
