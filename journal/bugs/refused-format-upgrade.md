# A refused `upgrade-format` could prevent a downgrade

- **Found by** an independent tester (a model). An outdated adapter registered while the command's commit stalled.
- **Cause.** The marker and the lease were committed before the topology header, whose commit checks the adapters.
- **Fix.** One transaction writes all three.
- **Test.** `TestOutdatedAdapterThatRegistersDuringTheCommitLeavesFormat1`; the test of interruptions no longer allows an intermediate state.
