# A repeated UnsafeDestroyRange got no further

- **Found by:** two independent testers (models).
- **Symptom:** A range with too many regions for client-go's timeout of 5 minutes was never finished.
- **Cause:** A retry starts at the first region, and an empty region cost as much as a full one: three commits for each of three peers.
- **Fix:** The owner first reads the span and, if it is empty, verifies its fence and commits nothing. On FoundationDB, 100,000 nearly empty regions took 40 s instead of 206 s (one run each, on a loaded machine). A saved position was rejected, because a successful retry would then keep the rows written since the failed attempt.
- **Cost:** One more read for each deletion. A retry still visits every region, which at that rate takes the whole timeout at about 750,000.
- **Tests:** `TestRepeatedUnsafeDestroyRangeGetsPastItsFinishedRegions`, `TestDeleteRangeRemovesALockOrARollbackWithoutARow`.
