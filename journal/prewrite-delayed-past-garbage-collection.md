# A prewrite that is delayed past garbage collection restores a deleted row

- **Found by** an independent tester (a model), on FoundationDB and on TiKV v8.5 with its compaction filter off.
- **Symptom.** A secondary key's prewrite was delayed, and its retry was committed. Another transaction deleted the row, and the safe point passed both. The first request then locked the key again, and a reader committed it from the primary key's record. The delay must exceed the garbage collection lifetime, 10 minutes in TiDB.
- **Cause.** Only the key's records identify a duplicate, and garbage collection removes all those of a deleted row.
- **Open.** The key then equals one that was never written, and TiKV commits a transaction on such a key even if it started below the safe point. No rule on that key alone can refuse the duplicate and keep TiKV's answer for that transaction.
- **Rejected.** A refusal of all prewrites below the safe point fails those transactions. A discarded commit below the safe point loses a row whose lock the collection has missed.
- **Not tried.** For a prewrite below the safe point, the adapter could ask the primary key's owner for the transaction's status. A new owner would need the safe point before it serves.
- **Test.** `TestPrewriteDelayedPastGarbageCollectionRestoresNoRow`, an expected failure.
