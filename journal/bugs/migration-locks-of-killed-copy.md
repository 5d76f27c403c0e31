# The locks of a killed copy counted as foreign writes

Found by an independent tester (a model).

**Symptom.** After a killed and resumed `copy`, `follow` was refused with "holds other data".

**Cause.** The feed's initial scan reported every write lock as a change, and the check of the target counted every reported key. The same rows could make `cut-over` report a written source.

**Fix.** The scan waits for the writes in progress, and reports no locks. The check counts only commits after the sync point.

**Test.** `TestFollowAcceptsTheLocksOfAKilledCopy`.
