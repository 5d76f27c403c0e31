# `identity reset` timed out on a long lease

- **Found by** an independent tester (a model). With `--lease 2m` it always failed.
- **Cause.** The wait for the lease counted towards the command's timeout of 2 minutes.
- **Fix.** The timeout restarts at each successful probe, and a long wait is logged.
- **Test.** `TestResetOutlastsALongLeaseButNotAStalledStore`.
