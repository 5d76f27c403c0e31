# A committed transaction was reported as failed after garbage collection

- **Found by** an independent tester (a model), with client-go on FoundationDB. TiKV v8.5 with its compaction filter off gives the write conflict too.
- **Symptom.** The reply to an async or one-phase prewrite was lost. Before the retry its rows were deleted or overwritten, the safe point passed them, and the region split. `Commit` returned `StartTsBelowSafePoint` or a write conflict, although readers had seen the rows.
- **Cause.** After a split client-go divides the batch, and a key error of one part hides the earlier transport error. The parts can lack `is_retry_request`. The adapter reported an unknown outcome only with that flag, and only in place of `StartTsBelowSafePoint`.
- **Fix.** Below the safe point every key error of such a retry becomes an unknown outcome, and the maximum `txn_size`, which marks a divided batch, counts as a retry. The key error stays if a written key's version at the safe point is older than the transaction, which proves that it has not committed. Without that exception, one `NotLeader` made an old update retry for 80 s and end as undetermined; it now fails in 7 ms.
- **Rejected.** A plain refusal of every retry is quick, but is the wrong answer above.
- **Cost.** Without such a key, as in an insert, client-go retries for 80 s and reports an undetermined result, even if it only met a region error: the request is the same.
- **Open.** With one-phase commit on and async commit off, client-go reports every error after a split as a failure. A transport failure was tried and changed only the message. Success would be wrong for a transaction that never committed.
- **Tests.** `TestRetryOfCollectedCommitGetsNoKeyError`, `TestRetryBelowSafePointIsRefusedIfOlderVersionIsLatest`, and the expected failure `TestCollectedOnePhaseCommitWithoutAsyncCommitIsNotReportedAsFailed`.
