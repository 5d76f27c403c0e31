# `check` missed a lost archived version

- **Found by** an independent tester (a model). After a record of table `a` was cleared by hand, `check` printed `problems=0`, and a read returned the version before it.
- **Cause.** A head may keep a pointer to a collected record, and the checker did not know the safe point.
- **Fix.** A missing record is a problem if its generation is above that of the safe point, which is read afterwards.
- **Second fix.** Another tester cleared a record of the safe point's own 33 s generation, which `check` had excluded. That was needless: a collection by key removes the pointer too, so only earlier generations can lack records. [Reads](../history-archive.md) fail by the same rule. `mvcc.Check` now reads the safe point itself, so every test that calls it applies the rule.
- **Test.** `TestCheckReportsAMissingArchivedVersionAboveTheSafePoint` and `TestLossOfAnyStoredKeyChangesNoAnswer`.
