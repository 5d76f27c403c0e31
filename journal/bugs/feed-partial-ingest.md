# An initial scan sent a part of an ingest

Found by an independent tester (a model).

**Symptom.** A file of 200 rows was ingested during an initial scan. The client got 179, and then a resolved timestamp above them.

**Cause.** The steps of a scan are separate snapshots, on the assumption that the observer has each later version. Observers get no ingested version.

**Fix.** An ingest calls `Observer.OnIngest` after its gate has closed. A scan of overlapping keys then discards its current step and ends with `region_not_found`. An observer that is added later finds the gate closed, so all its steps follow the ingest. Subscriptions of `migrate` continue, because their rounds report the ingest's span.

**Cost.** Another scan. A region whose subscribed keys get ingests more often than one scan takes is initialized only after they end. Ending only the scans whose position is inside the ingest's span would reduce that, and was not built.

**Test.** `TestScanSendsAllRowsOfAnIngestOrNone`.

## The scan also held the bulk read window

The tester saw in the code that a step waited up to 1 s at an ingest's gate with its part of the window. `Yielder` had fixed that only for writes. With `ReadOptions.SkipsIngestWait` the step fails at once, and backs off outside the window. A wait before admission was rejected, because a gate can close while the step waits for its turn.

**Cost.** A repeated step for each backoff, about once a second.

**Test.** `TestScanWaitsForAnIngestOutsideTheBulkReadWindow`.
