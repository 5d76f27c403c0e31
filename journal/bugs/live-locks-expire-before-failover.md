# Live locks expired before a failover

- **Found by** reading; an independent tester (a model) reproduced it on FoundationDB.
- **Symptom.** Small optimistic transactions had their primary key on a healthy adapter and a secondary key on one that could not read the store. 10 of 20 failed with `TxnLockNotFound`. A crash with `--lease 6s` and a pause within `--lease 10s` did the same.
- **Cause.** Other adapters [deferred rollbacks](live-locks-expire-after-failover.md) only from the revocation, which came after the TTL of 3 s.
- **Fix.** Each adapter reads all heartbeats every 250 ms. It defers rollbacks while one has not changed for 1.5 s, or announces that its adapter has read nothing for 1.5 s. Heartbeats leave at least every 500 ms, whatever the lease.
- **Cost.** Four small store reads a second for each adapter. A crashed client's locks last 2 s longer after any pause of an adapter. An adapter of c28cc45 announces no read outage, and [its heartbeats can be further apart](slow-heartbeats-of-earlier-release.md).
- **Test.** `TestOutageOfAnotherAdapterDefersRollbacksBeforeItsFailover`.
