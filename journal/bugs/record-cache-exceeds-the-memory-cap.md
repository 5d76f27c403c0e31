# The record cache took an adapter above its memory cap

- **Found by:** an independent tester (a model).
- **Symptom:** With `GOMEMLIMIT=1500MiB` and a cap of 2.5 GiB, reads and updates of 1.8 GB of rows ended the adapter: out of memory.
- **Cause:** The record and scan caches, 1,152 MiB by default, are mapped outside Go's heap, so its limit does not cover them. The same held for a `MemoryMax` below 4.5 GiB.
- **Fix:** Unless `--cache-mib` is set, it is at most a sixth of the heap limit. The same run on FoundationDB then peaked at 1,411 and 1,451 MiB, on a saturated machine.
- **Rejected:** Subtracting the caches from the heap limit would leave 348 MiB for requests, overlays and blocks.
- **Cost:** Smaller caches below a heap limit of 6 GiB. The shipped unit's `MemoryMax=8G` keeps 1,024 MiB. An explicit `--cache-mib` is not checked against the limit.
- **Test:** `TestDefaultCachesFitBesideTheHeap` checks the arithmetic. The `MemoryCap` tests still do not fill the caches first.
