# `demo` left its cluster under FoundationDB's default prefix

- **Found by** an independent tester (a model). Production's members were then refused, and on a restored store the demo wrote among the restored rows.
- **Cause.** It used `kb/` and removed only its directory. `fault-suite` adopted data in the same way.
- **Fix.** `demo` uses a random prefix and clears it. It refuses an explicit prefix that is in use, and `fault-suite` with a new directory refuses a used `kb/`.
- **Test.** `TestTemporaryPrefixMustBeUnusedAndClearsOnlyItself`. `TestDemoUsesAnUnusedPrefixAndClearsOnlyARandomOne` and `TestFaultSuiteRefusesAnotherClustersFoundationDB` cover the commands.
