# `cut-over` approved a range deletion on TiKV during its comparison

- **Found by** an independent tester (a model), on TiKV and FoundationDB.
- **Symptom.** A range was deleted on TiKV after `cut-over` had compared it. The command passed, and the target kept the 100 rows. The procedure forbids such jobs at that time, but the comparison can take hours.
- **Cause.** Only the change feed watched that period, and TiKV's omits range deletions and ingested files.
- **Fix.** `cut-over` reads each TiKV store's counts of `UnsafeDestroyRange` and of ingested files before and after its comparison, and fails if one rose. Ingestion was tested only with a simulated status port.
- **Second fix.** Those counts miss `KvDeleteRange`, which is [counted late](migration-unreported-changes.md), and a transaction whose `txn_source` hides it. Both raise the region's applied index, which TiKV returns with each coprocessor reply. `cut-over` reads it before and after, and compares the changed regions again at fresh timestamps until none has changed. It also fails if no status port answers, where it had only warned.
- **Cost.** At least two requests to each region and status port; up to 10 s if a port does not answer. Log compaction and elections raise the index too, so recently written regions can be compared twice. That was not measured on a large cluster.
- **Tests.** `TestCutOverFailsIfTiKVCountsAChangeDuringItsComparison`, `TestCutOverFindsAnUncountedChangeDuringItsComparison`, `TestCutOverNeedsOneStatusPortOfTiKV`; with a running TiKV, `TestCutOverFailsIfTiKVDestroysARangeDuringItsComparison` and `TestCutOverFindsUncountedChangesOfARunningTiKV`.
