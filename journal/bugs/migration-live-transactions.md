# Migration rolled back live transactions

Found by an independent tester (a model).

**Symptom.** Beside `follow`, a transaction that waited for a failover failed with `TxnLockNotFound`.

**Cause.** A small optimistic transaction has a TTL of 3 s and no heartbeat. `follow` resolved every expired lock in the cluster, and the reads of `copy` and `compare` did the same.

**Fix.** An RPC interceptor adds a minute to the TTL of each lock on the source, for all reads and lock searches. That exceeds client-go's 40 s of prewrite retries. Ended transactions are still completed at once. A cut-over ends the grace period of the transactions that precede it.

**Cost.** A crashed client's lock delays the sync point by a further minute.

**Test.** `TestMigrationRollsBackNoTransactionWithinTheGracePeriod`.
