# An old commit with a conflict can end undetermined (open)

- **Found by** an independent tester (a model). An async or one-phase commit that started below the safe point, with a write conflict above it, met a split. client-go retried for 81 s; c28cc45 answers at once.
- **Cause.** [Such a retry may have committed](prewrite-delayed-past-garbage-collection.md). `isProvenUncommitted` rules that out only from the latest version.
- **Not tried.** Reading the version at the safe point. That is safe only if no collection removes a commit before an older version.
- **Test.** `TestRetryBelowSafePointIsRefusedIfOlderVersionWasReplacedAboveIt`, an expected failure.
