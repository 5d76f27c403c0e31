# An interrupted flashback blocked the way back

Found by an independent tester (a model).

**Symptom.** An adapter was killed during a flashback, and the client's retry succeeded. After a cut-over soon afterwards, the reverse `copy` and a repeated `cut-over` reported a write to the unchanged source.

**Cause.** The first attempt's record kept its deadline of ten minutes. Every subscription with an earlier checkpoint reported the restored keys as just changed.

**Fix.** A completed flashback deletes the records of its earlier attempts, also if they left it nothing to restore. A bound above 1 KiB is stored shortened, so such a record also has a digest of the exact bounds; matching the shortened ones would delete a neighbouring region's record. The record still stays if the update fails; `copy --repair` then starts the way back.

**Cost.** One store read for each restored region.

**Test.** `TestCompletedFlashbackReplacesTheRecordsOfItsInterruptedAttempts`.
