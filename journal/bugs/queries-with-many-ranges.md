# Each range of a query cost one store round trip

**Found by** an independent tester (a model): `IN` with 25,000 values on a non-unique index took 11 to 30 s on FoundationDB, and such queries held all long-task slots.

**Cause.** Only point ranges were prefetched.

**Fix.** A query, raw batch scan or raw checksum announces its ranges. The engine reads the first pages of up to 256 of them together, with their old versions and chunked values. The batch size and the row limit follow the ranges that were already read.

**Cost.** A query that stops early has read up to twice the ranges that it needed.

**Test.** `TestAnnouncedScansShareRoundTripsAndReturnTheSameRows`. `TestRangesOfAQueryShareStoreReads` and `TestRangesOfRawBatchScanShareStoreReads` cover the commands.
