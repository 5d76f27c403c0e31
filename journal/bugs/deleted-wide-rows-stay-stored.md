# Garbage collection does not free a few wide rows (open)

- **Found by:** an independent tester (a model).
- **Symptom:** Every tenth of 50,000 rows had 4,000 bytes, and those were deleted and collected. The store had 21,603 KiB before and 21,654 KiB after, with 1,362 KiB of live rows. The deleted values stay in the store.
- **Cause:** `packer.Change.countMergedRuns` compares the deltas' own bytes and row counts with the base. A tombstone is small however large the row that it overrides, and only a checkpoint of the segment starts a merge.
- **Lead:** Record in each delta the bytes that it overrides, which the write knows from the old head; that changes the manifest. Or merge idle segments with deltas in the background. No fix was tried.
- **Test:** `TestCollectionFreesTheSpaceOfAFewWideRows`, an expected failure.
