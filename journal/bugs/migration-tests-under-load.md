# The tests of `internal/ops/migrate` failed now and then

- **Found by** independent testers (models). Under `-race` on a loaded machine 18 tests failed, most with timeouts and none with a data race. Without it, `TestComparisonBesideAnOldAdapterIsNotReusedAfterItsUpgrade` failed in 1 of 40 runs.
- **Cause.** 32 parallel tests ran 64 clusters in one process of 11 GB. And placement lists an adapter shortly after it is ready, so the comparison could miss the old adapter; the cut-over then rightly compared all keys.
- **Fix.** Four tests run at a time, and the fixture waits until placement lists both adapters. No assertion or timeout has changed.
