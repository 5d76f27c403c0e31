# `status` listed a problem on a healthy cluster of format 1

- **Found by** an independent tester (a model). Before a rolling upgrade, the new `status` listed "cannot read the store's health: 404 Not Found", and exited with 1.
- **Cause and fix.** That release has no store report. `status` now accepts 404 for it, and still lists any other failure.
- **Test.** `TestReleaseWithoutAStoreReportIsNoProblem`.
