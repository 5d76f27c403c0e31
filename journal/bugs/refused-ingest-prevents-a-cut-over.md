# A refused ingest of future rows prevented a cut-over

- **Found by** an independent tester (a model), by reading.
- **How it showed.** The record of [an ingest of rows in the future](cut-over-misses-an-ingest.md) stayed although the ingest was refused. `migrate cut-over` takes it for a write until its timestamp has passed. A test showed the record; the cut-over was not run.
- **Cause.** The record had its own transaction, before the ingest.
- **Fix.** The transaction that publishes the ingest also stores the record. That saves a commit.
- **First attempt.** Deleting the record after a refusal passed the test, but a follower that had seen it meanwhile would have kept its timestamp, and a crash would have kept the record.
- **Test.** `TestRefusedIngestOfFutureRowsLeavesNoRecordInTheFuture`.
