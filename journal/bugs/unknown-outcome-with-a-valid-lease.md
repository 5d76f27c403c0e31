# An unknown outcome stopped a region or all checkpoints for good

- **Found by:** a reviewer (a model), by reading.
- **Symptom:** If the store refused the retry of a commit whose result was unknown, the range, an ingest's span or the adapter's checkpoints stopped. The lease stayed valid, so no failover followed. It was never seen on FoundationDB.
- **Cause:** Four of the five handlers of `ErrUnknownOutcome` assumed that the fence was gone.
- **Fix:** The incarnation ends where that error arises: in `settleCommit`, at the publication of an ingest, and at the release of latches, which covers a command of several commits.
- **Not there:** An ingest also ends with that error when its range is handed over, which must not end the incarnation.
- **Cost:** A failover of all of the adapter's regions in this case.
- **Test:** `TestUnsettledCommitEndsTheIncarnation`.
