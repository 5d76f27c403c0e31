# Garbage collection removed four versions of a hot row in each pass

- **Found by:** an independent tester (a model).
- **Symptom:** 20,000 versions of 4,000 bytes below the safe point and one above it were not collected after 60 s and 4,700 passes.
- **Cause:** Each pass first read the rows that earlier passes had cleared in the overlay. `ReadPatched` returned the one record that remained of that page, and the next page's size followed from it.
- **Fix:** `ReadPatched` continues while logged deletions leave a page underfilled. That change was made for short scans. The same run now takes 3 s and 81 passes.
- **Test:** `TestCollectionOfARowInUseRemovesManyVersionsInEachPass`.
