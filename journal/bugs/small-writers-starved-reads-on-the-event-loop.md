# Small optimistic or raw writers starved all reads on the event loop

- **Found by** an independent tester (a model), on FoundationDB. Beside 500 writers of 50 small rows, reads of a cached row fell from 2,000 to 70 a second, and their median passed 29 s. 0.5.0 did not have this bug.
- **Cause.** These writes pass the limiter, and take whatever capacity a lower limit frees, so the limit fell to its minimum. [The first fix](optimistic-writers-starved-reads.md) gave new work a share beside them only while the delay was in the queue for commits.
- **Fix.** Whichever queue is long, new work that can wait has one slot for each running write that cannot. The count is the peak of a tick, because a group commit ends many writes at once. The reads kept 1,530 to 1,770 a second with medians below 0.4 s, and the writers about 1,000 commits a second instead of 1,050, in one run each on a busy machine.
- **Cost.** Once such writes use about half of an adapter, overload control no longer shortens its queues.
- **Tests.** `TestOptimisticWritersLeaveNewWorkAnEqualShareOfEachQueue` replaces the test of the commit queue alone. The pessimistic prewrite of `loadModel.measure` lacked `HoldsLocks`, and so counted as optimistic. It now has it, as in the product; the limits are unchanged.

## Remains

A second independent tester (a model) showed that the changed model hid a regression. The limiter could delay an optimistic transaction at its first read, but each one that it admits now becomes a prewrite that earns another slot. Beside 2,000 such sessions, pessimistic locks of the same front end were held for 0.9 to 1.4 s. That is as long as in 0.5.0; before this fix it was 0.07 to 0.14 s.

`TestOverloadByOptimisticTransactionsKeepsLocksBrief` restores the old model as an expected failure. The proposed fix, not yet tried, is to count no prewrite whose start timestamp has recently passed the limiter. Reverting would starve reads again, which 0.5.0 does not.
