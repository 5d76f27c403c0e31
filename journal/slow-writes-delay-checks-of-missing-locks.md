# Slow store writes delay each check of a missing lock (open)

- **Found by** an independent tester (a model), in one run with FoundationDB's log paused for 1.2 s in every 1.3 s. A batch get over ten crashed async commits timed out at 30 s; c28cc45 took 13 s.
- **Cause.** A missing lock has no expiry, so `GetExpiryTS` returns the maximum timestamp. Every later outage then delays its rollback again, and client-go checks transactions one at a time.
- **Fix.** None tried.
- **Test.** `TestTimestampGapsDelaySerialChecksOfMissingLocksOnlyOnce`, an expected failure.
