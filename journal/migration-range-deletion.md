# A range deletion passed a cut-over with a reused comparison

Found by an independent tester (a model).

**Symptom.** A range deleted after the last `compare` stayed on the target, and `cut-over --reuse-compare` passed. It had been documented as a limit.

**Cause.** A range deletion writes no version, so neither kvbridge's feed nor TiKV's reported it.

**Fix.** An adapter ends the overlapping subscriptions and stores a record (`Rd`) before it deletes. The record's timestamp is the operation's deadline, and is lowered once it has succeeded, so neither a crash nor a snapshot taken in between hides it. Each subscription reports the records since its checkpoint. `follow` reads such a span up to its first difference, and cancels the comparisons in the same etcd write as its sync point. An adapter that does not announce these reports makes `--reuse-compare` refuse. Applying the deletion was rejected: row by row, a dropped table would stall the sync point for hours.

From TiKV, `compare` stores each node's counts of range deletions and ingested files, and `--reuse-compare` refuses if one has changed. Both reach every replica, so of three or more nodes one may be unverifiable. This assumes TiKV's default of three replicas.

**What cannot be noticed from TiKV**, without reading all keys:

| Change | Why |
|---|---|
| A recent `KvDeleteRange` | Both of its counters are thread-local, and are published only when that thread counts again after a second. The counters of `UnsafeDestroyRange` and of ingestion are published at once. |
| A transaction whose `txn_source` hides it, without a schema change | The change-data service drops it, and it is counted like any other commit. |
| An offline edit of a node's files | No running process sees it. |

**Cost.** A range deletion needs placement, and two timestamps and two store commits for each region. `--reuse-compare` needs TiKV's status ports.

**Test.** `TestRangeDeletionCancelsAComparison`, `TestRangeDeletionOnTheTargetIsRefused`, `TestComparisonIsReusedOnlyIfUnreportedWritesAreExcluded`; with a running TiKV, `TestRangeDeletionOnTiKVCancelsAComparison`.
