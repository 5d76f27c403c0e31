# An ingest expired the transactions that wrote into its span

- **Found by** an independent tester (a model), on FoundationDB. All 5 optimistic transactions failed with `TxnLockNotFound`.
- **Cause.** A write is refused after 1 s at an ingest, and a failed write counted as a stall only after 1.2 s.
- **Fix.** [Any refusal delays its transaction](../delayed-transactions.md). All 5 commit.
- **Cost.** A reader of their other rows waits for them, where it used to roll them back.
- **Test.** `TestDelayOnAnotherAdapterExpiresOnlyCrashedTransactions/prompt_region_errors`.
