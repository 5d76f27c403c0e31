# A committed transaction was reported as failed after garbage collection

- **Found by** an independent tester (a model), with client-go on FoundationDB. TiKV v8.5 with its compaction filter off gives the write conflict too.
- **Symptom.** The reply to an async or one-phase prewrite was lost. Before the retry its rows were deleted or overwritten, the safe point passed them, and the region split. `Commit` returned `StartTsBelowSafePoint` or a write conflict, although readers had seen the rows.
- **Cause.** After a split client-go divides the batch, and a key error of one part hides the earlier transport error. The parts can lack `is_retry_request`. The adapter reported an unknown outcome only with that flag, and only in place of `StartTsBelowSafePoint`.
- **Fix.** Below the safe point every key error of such a retry becomes an unknown outcome, and the maximum `txn_size`, which marks a divided batch, counts as a retry. The key error stays if a written key's version at the safe point is older than the transaction, which proves that it has not committed. Without that exception, one `NotLeader` made an old update retry for 80 s and end as undetermined; it now fails in 7 ms.
- **Rejected.** A plain refusal of every retry is quick, but is the wrong answer above.
- **Cost.** Without such a key, as in an insert, client-go retries for 80 s and reports an undetermined result, even if it only met a region error: the request is the same.
- **Tests.** `TestRetryOfCollectedCommitGetsNoKeyError` and `TestRetryBelowSafePointIsRefusedIfOlderVersionIsLatest`.

## One-phase commit without async commit

- **Cause.** After a split client-go continues in two phases, and reports every prewrite error as a failure. Only a transport failure of the primary key's commit makes the result undetermined.
- **Failed attempts.** A transport failure of the prewrite changed only the message. A success without locks, followed by a transport failure of the commit, [let a transaction commit partly](prewrite-without-locks-committed-partly.md).
- **Variants.** A part with only `CheckNotExists` mutations gets a key error if another transaction has since written its key. That needs no garbage collection, because such a key never has a commit record. The commit gets `TxnLockNotFound` if the primary key's record is collected between the prewrites and the new commit timestamp. client-go also reports a failure if it gives up during the divided prewrites, which no answer can prevent.
- **Fix.** [The part asks its primary key](../divided-commit.md).
- **Tests.** `TestCollectedOnePhaseCommitWithoutAsyncCommitIsNotReportedAsFailed`, `TestDividedExistenceCheckOfCollectedOnePhaseCommitGetsNoKeyError` and `TestOnePhaseCommitCollectedAfterDividedPrewritesGetsNoKeyError`.

## Two-phase commit

- **Found** in a search for the same mistake, with client-go on real processes.
- **Symptom.** The reply to the primary key's commit was lost, and its record was collected. The retry got `TxnLockNotFound`, which client-go reports as a failure.
- **Fix.** A commit below the safe point whose keys have no lock succeeds if one of them has the commit record. Otherwise it fails the transport. `is_retry_request` is not required, because a divided commit lacks it.
- **Cost.** client-go retries such a commit until its backoff ends, also one of secondary keys in the background.
- **Tests.** `TestRetryOfCollectedTwoPhaseCommitGetsNoKeyError` and `TestCommitAfterCollectedRollbackHasUnknownOutcome`.
