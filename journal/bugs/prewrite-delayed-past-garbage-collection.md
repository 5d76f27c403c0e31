# A prewrite that is delayed past garbage collection restores a deleted row

- **Found by** an independent tester (a model), on FoundationDB and on TiKV v8.5 with its compaction filter off.
- **Symptom.** A secondary key's prewrite was delayed, and its retry was committed. Another transaction deleted the row, and the safe point passed both. The first request then locked the key again, and a reader committed it from the primary key's record. The delay must exceed the garbage collection lifetime, 10 minutes in TiDB.
- **Cause.** Only the key's records identify a duplicate, and garbage collection removes all those of a deleted row.
- **Same cause.** Async and one-phase commits, flushes and pessimistic lock requests, and each of them after a collected rollback record.
- **Fix.** A transaction that started below the safe point gets no new lock. The engine raises that bound before it collects, and a region's load reads placement's stored safe point in its existing round trip. That covers earlier owners of any release.
  - A prewrite still succeeds if one of its keys has the commit record. Without one, a retried async or one-phase commit may have committed, so it fails the transport. `CheckNotExists` is never refused, because an async commit does not wait for it.
  - A transaction that starts exactly at the safe point is valid, so collection now stops one timestamp below it. [What c28cc45 collected at the safe point](rollback-at-safe-point-collected-by-previous-release.md) is covered separately.
  - The bound never exceeds an issued timestamp, so a safe point in the future does not stop all writes.
- **Rejected.** A key's remaining records cannot narrow the refusal: a collected rollback leaves no trace. The primary key's status cannot either: its record can be collected too. A discarded commit below the safe point loses a row whose lock the collection has missed.
- **Cost.** Such a transaction fails, where TiKV can commit it. client-go already refuses its reads.
- **Tests.** `TestPrewriteDelayedPastGarbageCollectionRestoresNoRow`, `TestRequestDelayedPastGarbageCollectionWritesNothing`, `TestRetryBelowSafePointReportsNoFailureOfCommittedTransaction`, `TestNewOwnerReadsSafePointFromStore` and `TestTransactionAtSafePointWritesAndKeepsItsRollbackRecord`.
