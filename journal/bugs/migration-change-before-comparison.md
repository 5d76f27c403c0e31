# `cut-over` approved a filtered TiKV write just before its comparison

- **Found by** an independent tester (a model), on FoundationDB.
- **Symptom.** A write that TiKV's change feed omits committed while `cut-over` waited for a frozen store's status port. The command passed, and the row differed.
- **Cause.** The compared snapshots preceded the first read of the [applied indexes](migration-change-during-comparison.md).
- **Fix.** With TiKV, the snapshots are taken after that read.
- **Cost.** The write pause includes one more round of `follow`.
- **Test.** `TestCutOverComparesASnapshotThatFollowsTheAppliedIndexes`.
