# Small replies and decoded elements had no total bound

- **Found by:** A review by a model; see [shared budgets](../shared-budgets.md).
- **Symptom:** Unread replies below 16 KiB, encoded messages below 64 KiB and the structs of millions of empty elements counted against no budget.
- **Cause:** They were bounded for each stream or message only.
- **Fix:** Small replies are charged in sums of 16 KiB, and buffers from 1 KiB, below which gRPC reports no release. At twice the small pool, a connection with unsent replies has all its reads refused. A request that grows much takes its growth from a budget of 256 MiB until it is collected. Charging every request that way was rejected, because ordinary load would force collections.
- **Cost:** A cleanup and two lock operations for each message above 1 KiB; not measured. A request of over about 2 million mutations is refused. docs/operators/security.md lists what remains bounded for each stream.
- **Tests:** `TestSmallUnreadRepliesAreCharged`, `TestSmallReadsAreRefusedAtTheHardLimit`, `TestDecodingBudgetIsSharedUntilMessagesAreCollected`.
