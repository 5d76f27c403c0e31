# "invalid max_ts update" from a new adapter

- **Found by:** an independent tester (a model).
- **Symptom:** With placement frozen just after an adapter's start, valid reads got this error with a limit of 60 s after 1970.
- **Cause:** The limit was extrapolated from a latest timestamp of 0.
- **Fix:** Until its first timestamp the adapter answers `MaxTimestampNotSynced`.
- **Cost:** None.
- **Tests:** `TestReadBeforeTheFirstTimestampGetsMaxTimestampNotSynced`.
