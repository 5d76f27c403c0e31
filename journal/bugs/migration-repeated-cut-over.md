# A repeated cut-over approved an outdated target

Found by an independent tester (a model).

**Symptom.** After a postponed switch, `cut-over` exited with 0 although the source had 500 more rows.

**Cause.** A completed cut-over was returned without any check.

**Fix.** A repeat reads the source's changes since the sync point, and compares again unless `--reuse-compare` is given. Its failure lets the same direction resume while the target is unchanged. Resuming without that step was rejected: a supervisor that restarts `follow` would undo a cut-over. A first cut-over now waits for a fresh sync point as its last step, and checks the source again if it was delayed after that.

**Cost.** A repeat scans the source's keys.

**Test.** `TestRepeatedCutOverRefusesAWrittenSource`.
