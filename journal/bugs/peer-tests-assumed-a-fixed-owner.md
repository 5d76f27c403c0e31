# The adapter's peer tests failed when the test process stalled

- **Found by** the race stage at a load average of 115: `TestForwardedHostReachesOnlyRegisteredAdapters` read no value. Pauses of 1.4 s reproduced it once.
- **Cause.** The tests address one adapter without retries, and the log shows failovers in that second. The test did not print the response, so the region error is inferred; it does now.
- **Fix.** The fixture's lease is 20 s. The test of a failover keeps the default.
