# A move discarded a running read-committed analyze request

**Found by** an independent tester (a model): with one move during each attempt, 0 of 8 requests finished.

**Cause.** Only a scan under the lock rules at a fixed timestamp could continue from the tables after its range had closed.

**Fix.** A closing range keeps its locks and `max_ts` for the running atomic scans. A later owner's version either commits one of those locks or lies above that `max_ts`, so the scan skips it and still shows one snapshot. At its end the scan checks that the safe point has passed neither.

**Remains.** The request still gets a retryable region error if the lock table had spilled, if its snapshot [may have](scan-across-a-split-after-a-future-read.md) a commit above that `max_ts`, or if it reads single keys after the move.

**Test.** `TestAtomicScanThatOutlivesItsRangeKeepsItsSnapshot`.
