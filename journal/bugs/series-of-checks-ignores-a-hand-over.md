# A series of status checks ignored the delay that came with a region

- **Found by** an independent tester (a model), on FoundationDB, before a release.
- **Symptom.** An adapter paused for 8 s within its lease and then handed a region over. The new owner rolled a live transaction of that region back 2.4 s after the pause, in place of 16 s.
- **Cause.** Another reader had just begun a [shared delay](repeated-outages-starve-lock-expiry.md) of 2 s on the new owner. It counted for every lock that had expired by then, also in regions that arrived later.
- **Fix.** A shared delay counts only for the regions that the adapter owned at its start.
- **Cost.** During repeated faults, each move of a region delays the checks in that region again.
- **Test.** `TestLiveTransactionSurvivesRegionTransferDuringASeriesOfChecks`.
