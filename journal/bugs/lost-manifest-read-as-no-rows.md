# A lost manifest read as a range without rows

- **Found by** an independent tester (a model) on 0.5.0: after one key was cleared in FoundationDB, a scan returned 0 of 5,000 rows.
- **Cause.** A gap between segments is valid, and nothing compared it with the stored runs.
- **Fix.** A region's load looks for runs in its gaps, and fails unless they are staged. `check` reports them too. This needs no stored field, so it also covers the data of 0.5.0.
- **Tests.** `TestLostManifestFailsOnlyItsRegion` and `TestLossOfAnyStoredKeyChangesNoAnswer`.
- **Cost.** Two more queries for each region in the load's first round trip.
