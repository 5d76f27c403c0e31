# `cut-over` approved a range deletion on TiKV during its comparison

- **Found by** an independent tester (a model), on TiKV and FoundationDB. Partly fixed.
- **Symptom.** A range was deleted on TiKV after `cut-over` had compared it. The command passed, and the target kept the 100 rows. The procedure forbids such jobs at that time, but the comparison can take hours.
- **Cause.** Only the change feed watched that period, and TiKV's omits range deletions and ingested files.
- **Fix.** `cut-over` reads each TiKV store's counts of `UnsafeDestroyRange` and of ingested files before and after its comparison, and fails if one rose. Ingestion was tested only with a simulated status port.
- **Open.** `KvDeleteRange`, which is [counted late](migration-unreported-changes.md); a transaction whose `txn_source` hides it; and any change while no status port answers, which is logged.
- **Rejected, not built.** Comparing again each region whose applied index has changed: log compaction changes it too, in every region that was written shortly before the pause, so the pause could double. A second full comparison has the same gap as the first.
- **Cost.** Two requests to each status port; up to 10 s if one does not answer.
- **Tests.** `TestCutOverFailsIfTiKVCountsAChangeDuringItsComparison`; with a running TiKV, `TestCutOverFailsIfTiKVDestroysARangeDuringItsComparison`. `TestCutOverFindsAnUncountedChangeDuringItsComparison` is an expected failure.
