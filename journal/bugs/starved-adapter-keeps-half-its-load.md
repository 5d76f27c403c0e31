# A starved adapter kept half of its load

- **Found by** a model, in [a run on 300 million rows](../next-run-at-full-size.md) that recorded every machine's counters each second. One adapter's host lost 5 of its 8 cores to other tenants. At a constant 15,000 transactions a second, up to 4,800 commands waited there, for 80 s. At 30,000 offered, all sessions ended up in its queue, and the cluster served 8,000 to 22,000.
- **Causes.**
  1. The balancer gave no adapter less than half of the mean capacity. This one had a quarter.
  2. Its limit on steps was always in force, because it followed the hosts' noise at a utilization of 35%. So each further step took 8 s or more.
  3. Overload control took single stalls for a standing queue. A stall of 50 ms filled a whole window of the least wait. The limit then held the adapter at 6,000 commands a second with its loops 60% busy, although it had served 10,000 to 16,000 just before, with as much stolen.
- **Fix.** The least capacity is an eighth of the mean. Adapters that can serve the mean load below 40% count as equal. No limit on steps delays the relief of a slow adapter with a queue, and it gets no idle regions. Once it is too idle to be measured, its share doubles every 30 s, where it used to return at once. An execution delay counts only if eight iterations in a row have had it.

One run at 15,000 a second stalled one adapter in each minute, for 40 s: `SIGSTOP` for 40 ms and `SIGCONT` for 15 ms on average. A switch selected the rules, in turn. The hosts were noisy, and a minute often began with the last one's backlog, so the rows overlap.

| Rules | Committed a second | p99 of the median second, s | Seconds of 55 with a p99 above 1 s |
|---|---|---|---|
| Before | 11,746, 12,297, 16,097 | 16.0, 15.1, 10.4 | 55, 54, 37 |
| The balancer's | 16,607, 13,047, 15,332 | 7.6, 12.0, 1.0 | 31, 55, 20 |
| Also the delay's | 15,138, 15,496, 15,366 | 1.9, 4.2, 0.8 | 44, 25, 18 |

- **What remains.** The relief takes 14 to 22 s, and the backlog reaches 5 to 10 s meanwhile. A saturated adapter reports what it serves and not what it is offered, so each step moves too little, and the next needs 3 s of new reports.
- **Cost.** Overload control starts eight iterations later. A recovered adapter can stay below its share for up to 90 s if its utilization does not prove the recovery. Neither was measured.
- **Tests.** `TestStarvedAdapterIsRelievedUntilItRecovers`, `TestLightlyLoadedAdaptersHaveEqualTargets`, `TestRelievedAdapterRegainsItsTargetGradually`, `TestLimitOnStepsSparesOnlyASlowAdapterWithAQueue`, `TestStallsOfALoopThatKeepsUpAreNoExecutionDelay`. `TestExecutionDelayIsLeastWaitOfOldestCommands` now runs eight iterations before it expects a delay.
