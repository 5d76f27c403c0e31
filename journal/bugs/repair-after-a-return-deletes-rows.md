# After the return from a failed comparison, a repair deleted the original's rows

**Found by** an independent tester (a model), before a release had it. The operator returned to the old source after a failed deferred comparison, and repeated that cut-over without `--defer-compare`. It reported the known difference and advised `copy --repair`, which deleted the only copy of 1,000 rows.

**Cause.** The guard against that repair let a completed return pass, because a later check refuses every write after a cut-over. A failed repetition makes the direction resumable, which disables that check.

**Fix.** The guard also applies while the direction is resumable. Its message explains the way on.

**Test.** `TestFailedDeferredComparisonKeepsTheWayBack`.
