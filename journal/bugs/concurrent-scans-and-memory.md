# Thousands of concurrent scans passed the memory cap, and none finished

**Found by** an independent tester (a model), on FoundationDB: 3,000 scans of 1 MB took an adapter past 3 GiB.

**Cause.** All scans read at once, each with a partial page, until all had passed the 5 s window and started again. A page was charged only as part of a reply.

**Fix.** A range read takes its largest result from the pool of large reads before it chooses its version, so 64 such pages are in flight. A second budget counts the pages that reads hold.

**Result.** On FoundationDB the same load peaks at 1,239 MiB. Both `MemoryCap` tests passed one run with their cluster on FoundationDB, at 1,840 MiB resident and 2,464 MiB of the 2,560 MiB data limit.

**Tests.** `TestConcurrentScansOfOldSnapshotAreBoundedAndBlockNoSmallCommand`, `TestHeldPagesAreBounded`.
