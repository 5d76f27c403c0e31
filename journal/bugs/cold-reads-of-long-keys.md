# Cold reads of long keys take gigabytes (open)

- **Found by:** an independent tester (a model).
- **Symptom:** After a restart, 64 batch gets on 64 MiB of rows with keys of 3,000 bytes took the adapter to 4,162 MiB, and none was answered in 37 s.
- **Cause:** An index has the whole last key of each block, so with one row in a block it is as large as the rows. `packed.fetcher.getRun` loads it for each read that misses the cache, and the read budget charges 16 KiB for that. Indexes are cached only after the whole round has succeeded.
- **Lead:** Load each index once for all waiting reads, charge its size, and cache each as it arrives. A read on the event loop must suspend for that, not block. Shortest separators would shrink the index, but change the stored form. No fix was tried.
- **Test:** `TestConcurrentColdReadsOfLongKeysReadLessThanTwiceTheRun`, an expected failure.
