# A placement failover failed a backup

- **Found by** an independent tester (a model).
- **Symptom.** After a kill of the placement leader, a finished scan was discarded, and its response had a message without a retryable detail.
- **Cause.** The safe point was read once after the scan, and that call's error became the message.
- **Fix.** The read is repeated for 30 s, and then the answer is a retryable region error.
- **Cost.** A task keeps its memory meanwhile.
- **Test.** `TestFinishedScanOutlastsAPlacementFailover`.
