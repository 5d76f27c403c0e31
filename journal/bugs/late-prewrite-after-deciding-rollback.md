# An acknowledged async commit lost rows

- **Found by** an independent tester (a model), on FoundationDB, with [a client that was short of CPU](stress-test-missing-lock.md).
- **Symptom.** `freight` reported a missing acknowledged commit, and the RPC record had a commit and a rollback for that transaction. Its requests were not kept. Unchanged client-go with the delays below gave the same result, on TiKV v8.5 too.
- **Cause.** A pessimistic async commit prewrites its primary key, and its client stalls past the TTL before the prewrite of an index key. A reader's `KvCheckSecondaryLocks` writes a protected Rollback there, and the reader starts to roll back the other keys. The late prewrite has `SKIP_PESSIMISTIC_CHECK` and is no retry, so it read no record and succeeded. The client then committed the primary key before the reader's rollback reached it. A retry missed the Rollback below a newer record, and an unlocked primary key had the same gap.
- **Fix.** A prewrite with `SKIP_PESSIMISTIC_CHECK` fails with `SelfRolledBack` if its key has the transaction's protected Rollback at any depth. This is a [difference from TiKV](../../docs/reference/compatibility.md#tikv-gives-a-wrong-result-or-breaks-a-guarantee).
- **Rejected.** Checking only requests with `use_async_commit`. client-go clears that flag for later batches once one has fallen back to two phases.
- **Cost.** Such a prewrite needs the heads of its index keys, which only the commit needed before. That is one more store read before the reply unless the cache or the key filter answers.
- **Test.** `TestLatePrewriteOfUnlockedKeyFailsAfterDecidingRollback`.
