# UnsafeDestroyRange over many regions timed out

- **Found by:** two independent testers (models).
- **Symptom:** Over 32,000 regions on a loaded machine, each attempt ended at client-go's timeout of 5 minutes.
- **Cause:** Regions were deleted one at a time, each with several serial store calls, and a retry started again at the first.
- **Fix:** Each adapter deletes from 64 regions at a time. On one loaded machine, 32,000 regions took 114 s, against 271 s for the previous release.
- **Cost:** More concurrent store commits. Each of a region's three peers still repeats its deletion, and [a retry](destroy-range-retry.md) still starts at the first region.
- **Tests:** `TestUnsafeDestroyRangeOverManyRegionsFinishesWithinItsTimeout`.
