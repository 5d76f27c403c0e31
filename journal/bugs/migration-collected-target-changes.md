# A reused comparison missed a collected deletion on the target

- **Found by** an independent tester (a model). 400 rows were deleted on the target while `follow` was stopped. After a `copy` and a garbage collection there, `cut-over --reuse-compare` passed.
- **Cause.** `copy` advances the target's safe point without checking its changes, and `follow` did not verify that those were still retained.
- **Fix.** A round of `follow` cancels the comparisons if the target's GC safe point has passed its unchecked changes.
- **Cost.** One placement request for each round.
- **Test.** `TestCollectionOfUncheckedTargetChangesCancelsAComparison`.
