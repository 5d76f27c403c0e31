# `check` missed a lost archived version

- **Found by** an independent tester (a model). After a record of table `a` was cleared by hand, `check` printed `problems=0`, and a read returned the version before it.
- **Cause.** A head may keep a pointer to a collected record, and the checker did not know the safe point.
- **Fix.** A missing record is a problem if its generation is above that of the safe point, which is read afterwards.
- **Remains.** A record that was replaced within the safe point's own 33 s generation is not reported.
- **Test.** `TestCheckReportsAMissingArchivedVersionAboveTheSafePoint`.
