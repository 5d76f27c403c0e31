# A range deletion passed a cut-over with a reused comparison

Found by an independent tester (a model).

**Symptom.** A range deleted after the last `compare` stayed on the target, and `cut-over --reuse-compare` passed. It had been documented as a limit.

**Cause.** A range deletion writes no version, so neither kvbridge's feed nor TiKV's reported it.

**Fix.** An adapter ends the overlapping subscriptions and stores a record (`Rd`) before it deletes. The record's timestamp is the operation's deadline, and is lowered once it has succeeded, so neither a crash nor a snapshot taken in between hides it. Each subscription reports the records since its checkpoint. `follow` reads such a span up to its first difference, and cancels the comparisons in the same etcd write as its sync point. An adapter that does not announce these reports makes `--reuse-compare` refuse. Applying the deletion was rejected: row by row, a dropped table would stall the sync point for hours.

TiKV [cannot report all such changes](migration-unreported-changes.md).

**Cost.** A range deletion needs placement, and two timestamps and two store commits for each region.

**Test.** `TestRangeDeletionCancelsAComparison`, `TestRangeDeletionOnTheTargetIsRefused`; with a running TiKV, `TestRangeDeletionOnTiKVCancelsAComparison`.
