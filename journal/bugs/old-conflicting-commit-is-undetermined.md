# An old commit with a conflict ended undetermined

- **Found by** an independent tester (a model). An async or one-phase commit that started below the safe point, with a write conflict above it, met a split. client-go retried for 81 s; c28cc45 answers at once.
- **Cause.** [Such a retry may have committed](prewrite-delayed-past-garbage-collection.md). `isProvenUncommitted` ruled that out only from the latest version.
- **Fix.** It reads the version at the safe point. A commit above the safe point still has its record. One at or below it has replaced the older version, and garbage collection changes no read at the safe point.
- **Rejected.** A read at `MaxCollectedTS` or at `start_ts`. c28cc45 collects one timestamp higher, and a range clear of the archive can remove a commit before an older version in the history table.
- **Cost.** One read of old versions for such a retry. If each written key was absent or already replaced at the safe point, the outcome is still unknown.
- **Tests.** `TestRetryBelowSafePointIsRefusedIfOlderVersionWasReplacedAboveIt` and `TestRetryBelowSafePointFindsOwnCommitAboveIt`.
