# Small writes starved every commit of 128 keys

- **Found by** an independent tester (a model), on FoundationDB. 600 sessions outran the checkpoints, and a commit of 500 rows was refused for as long as they did.
- **Cause.** Bulk writes waited from 1.5 times the log's target, and all others from 2 times. Small writes refilled each truncation at once.
- **Fix.** New work waits from 1.7 times, lock holders from 1.85 and commits from 2. Above 1.5, bulk writes may refill half of what truncations free. The transaction took 1.5 s, in one run.
- **Rejected.** The highest threshold for bulk commits would let one large transaction stop all small writes, and would still starve bulk prewrites and garbage collection.
- **Also found in the review.** New work could fill the budget that a pessimistic prewrite needs, which now borrows up to half of that of commits. A region-wide resolution found its locks under the budget of reads, and now uses that of commits.
- **Cost.** A burst of new work has 15% less room in the log.
- **Tests.** `TestSmallWritesLeaveBulkWritesHalfOfTheFreedSpace`, `TestFullLogStopsNewWorkBeforeLockHoldersAndCommits`, `TestLockHolderPassesFullWriteBudget`.
