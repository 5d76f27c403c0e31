# Background work hid permanent errors

- **Found by:** a reviewer (a model), by reading. An independent tester (a model) saw the commit log fill without a message.
- **Cause:** Checkpoints, the steps of an ingest, the expiry watermark and the sessions for lease confirmations retried without logging. `RegionLog.Flush` replaced every error by `ErrNotOwner`.
- **Fix:** A checkpoint logs its first failure, and `Flush` keeps the cause in its text. The other three log once after about ten failures in succession.
- **Left:** No metric counts these failures, and no test covers the ingest's message.
- **Tests:** `TestFailingCheckpointIsLoggedOnceWithItsCause`, `TestLastingFailureOfTheRoundsIsLoggedOnce`, `TestLastingFailureToOpenASessionIsLoggedOnce`.
