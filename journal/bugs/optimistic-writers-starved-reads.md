# Optimistic writers starved all reads of their adapter

- **Found by** an independent tester (a model), on FoundationDB. Beside 100 writers of 50 KB, reads of a cached row fell from 4,500 to 140 a second.
- **Cause.** Prewrites of two phases and raw writes pass the limiter, so it could not shorten their queue for commits. They occupied all slots as lock holders, which left two for everything else.
- **Fix.** Reads wait only after a lasting delay in a queue that they use. While only commits queue, first locks keep one slot for every four such writes. The reads kept about 3,200 of 3,900 a second, in one run on a busy machine.
- **Rejected.** Holding optimistic prewrites back: a client sends them to all regions at once, so one that waits would keep its transaction's other locks for seconds.
- **Tests.** `TestReadsWaitOnlyWhileTheirOwnQueuesAreLong`, `TestOptimisticWritersLeaveFirstLocksAShareOfTheCommitQueue`. Two older tests of a queue for commits now send first locks instead of reads.
