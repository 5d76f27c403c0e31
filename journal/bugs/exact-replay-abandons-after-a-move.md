# An exact replay abandoned a section after a leader move

- **Found by** an independent tester (a model). `replay --exact` stopped comparing a section at a prewrite after a leader move, and exited with 0.
- **Cause.** After some async-commit prewrites, `replay` reads the region's locks. It made four attempts without a delay, all with the prewrite's routing, so a further move or a brief region error failed them all. The tester's trace was not kept, and 220 moves before prewrites on the stand-in store did not show the fault; injected faults do.
- **Fix.** Each further attempt asks PD for the leader, and an exact replay retries for `--retry-timeout`. `replay --exact` fails if any section was abandoned.
- **Cost.** `replay --exact` also fails where a slow machine or TiKV's deadlock detection makes it abandon a section.
- **Tests.** `TestExactReplayReadsLocksAfterLeaderMove`, `TestAbandonedSectionFailsOnlyAnExactReplay`.
