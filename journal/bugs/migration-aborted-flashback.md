# An aborted flashback blocked the way back

- **Found by** an independent tester (a model). After `locks --abort-flashback` and a cut-over, the reverse `copy` reported a write to the unchanged source.
- **Cause.** The [interrupted attempt's record](migration-interrupted-flashback.md) was completed only by a request with its commit timestamp and bounds.
- **Fix.** An abort completes the records of all flashbacks in its region.
- **Test.** `TestAbortedFlashbackLeavesNoPendingRecord`.
