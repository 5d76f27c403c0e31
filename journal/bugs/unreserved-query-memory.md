# Small plans allocated gigabytes

- **Found by:** An independent tester (a model).
- **Symptom:** Plans with 4,000 group keys, an expanding sort key, `a{0,170000}c` or a wide column group ran an adapter out of memory.
- **Cause:** Each allocated first and reserved afterwards, or never. The 2 GiB limit also ignored a smaller heap limit.
- **Fix:** `Context.GrowBuffer` reserves before it allocates, for hash keys, sort keys, retained rows and analyze buffers. The pattern parser reserves as it goes, including the compiler's stack, which is freed with its coroutine. A call reserves four times its longest argument, once for the task. The limits are at most half and two thirds of the heap limit.
- **Cost:** With `GOMEMLIMIT=1500MiB` a request gets 750 MiB, not 1 GiB. The factor of four is an estimate: on invalid UTF-8, `INSTR` allocated 22 times its argument and date arithmetic 11 times, garbage included.
- **Tests:** `TestSmallPlansAllocateNothingLargeBeforeTheirRefusal`, `TestMemoryLimitFollowsTheHeapLimit`, `TestMaxSortKeySizeBoundsEveryCharacter`.
