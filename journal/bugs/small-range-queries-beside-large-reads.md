# A three-row range query waited behind all large reads of its adapter

**Found by** an independent tester (a model), on FoundationDB on a loaded machine: beside 150 queries of 1,000 ranges its median was 1.4 s, and that of a batch get of the same rows 6 ms. Before the read budget both took 26 ms.

**Cause.** The [read budget](old-snapshot-scans-and-the-lease.md) weighs a page by its largest possible result, so even a first page, or a lookup of 33 keys, queued in the pool of large reads.

**Fix.** A request uses another pool until it has sent 256 queries or read 256 rows.

**Cost.** Up to 64 MiB more in flight.

**Test.** `TestReadOfFewRowsDoesNotWaitBehindLargeReads`.
