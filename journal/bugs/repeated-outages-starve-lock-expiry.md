# Repeated short outages prevented lock expiry

- **Found by** an independent tester (a model), on FoundationDB, before a release.
- **Symptom.** The store's log paused for 1.1 s in every 2 s. After 50 s a batch get had resolved none of 100 locks that had expired before the first pause; c28cc45 took 0.6 s. In virtual time, hand-overs after write stalls also delayed each of 20 serial checks anew.
- **Cause.** Each gap in timestamps extended one recovery period for all locks. The period after failovers and hand-overs was bounded only for a single check.
- **Fix.** A timestamp outage ignores a lock if placement has answered for a whole recovery period between the lock's expiry and that outage. Consecutive checks share one delay while the periods of failovers and hand-overs overlap.
- **Cost.** Like a single check, such a series ignores later failovers for the locks that had expired at its start.
- **Tests.** `TestRepeatedFaultsDelaySerialChecksOnlyOnce`, `TestLiveTransactionSurvivesRepeatedFaultsAfterAnEarlierRollback`.
