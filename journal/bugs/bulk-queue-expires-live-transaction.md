# The bulk queue expired live transactions

- **Found by** an independent tester (a model).
- **Symptom.** Beside two inserts of 400,000 rows, optimistic transactions of 201 keys failed with `TxnLockNotFound` after 13 s or more.
- **Cause.** Their secondary keys waited behind all queued batches of the large transactions, while the primary lock's TTL of 3 s passed.
- **Fix.** Each transaction has at most one lock request, prewrite, flush or commit in the queue of a class. The wait now depends on the number of transactions and not on their sizes.
- **Test.** `TestBulkPrewriteOvertakesBacklogOfLargeTransaction`.
