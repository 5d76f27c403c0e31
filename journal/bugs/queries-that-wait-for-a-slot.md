# An overload of COUNT(*) queries exhausted an adapter's memory

**Found by** an independent tester (a model): each waiting query held 1.1 MiB, until the process ended at about 4,500.

**Cause.** A task waited for a long-task slot in the middle of its scan, with its page, which no budget counted.

**Fix.** At most 32 tasks wait in that way. A further one discards its attempt, waits with no page, and starts again once it has a slot. Held pages also count against [a budget](concurrent-scans-and-memory.md).

**Cost.** Such a task reads its first 4,000 rows twice.

**Test.** `TestFewTasksHoldTheirReadWhileTheyWaitForASlot`.
