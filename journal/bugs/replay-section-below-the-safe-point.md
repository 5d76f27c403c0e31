# `replay` shifted a long section below the safe point

- **Found by** an independent tester (a model), on FoundationDB.
- **Symptom.** A false mismatch with `StartTsBelowSafePoint`, for a section of 11 minutes with a safe point 10 minutes old, or one of 20 s after another section's `safe_point` step. c28cc45 accepted those prewrites.
- **Cause.** A section that spans more than 5 s is shifted into the past, and the replayer knew only the section's own safe points.
- **Fix.** Such a section reads the cluster's safe point and starts above it. If that needs a wait of more than a minute, the commands at or below it are skipped and counted.
- **Limit.** The safe point is read once, so another client's collection can still pass a running section.
- **Test.** `TestSectionShiftedIntoThePastSendsNothingBelowSafePoint`.
