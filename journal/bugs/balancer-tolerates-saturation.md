# The balancer left an adapter saturated beside idle ones

**Found by** CI, where `TestQueueOfASaturatedAdapterDoesNotSaturateTheOthers` measured 2,205 requests a second against a capacity of 2,200.

**Wrong guess.** The test's name points at the queue. In 200 runs that also printed the rates before the queue began, most of the worst ones were already at 2,160 to 2,280 then, and no region moved afterwards. Runs differ because split keys are sampled.

**Causes.**

1. The tolerance was 8% of the target plus the noise, whatever the utilization. At a mean utilization of 91% that allows 2,205, so an adapter stayed saturated for good while another had 18% to spare.
2. With only that fixed, 500 runs stayed at or below 2,153 after 5 s, but reached 2,219 after 20 s. Relief lowers the queued adapter's utilization, which raises the weight of its queue, which lowers its target again.

**Fix.** Both end at one limit, a utilization of 95%. While the targets are below it, an excess over it is a deviation and counts four times. Queue relief uses at most half of any receiver's room below it. A cluster that is saturated as a whole behaves as before.

| Highest rate of a receiver | Runs | After 5 s | After 20 s |
|---|--:|--:|--:|
| Before | 200 | 2,280 | 2,290 |
| Fix of cause 1 | 500 | 2,153 | 2,219 |
| Both | 400 | 2,165 | 2,157 |

**Rejected.** A tolerance in proportion to the headroom tends to 0 at saturation, where moves gain nothing and empty caches.

**Cost.** One or two more steps between 88% and 93% of mean utilization. It was not measured on a real cluster.

**Tests.** The test above is unchanged. `TestToleranceEndsBeforeSaturation` and `TestQueueReliefGivesNoAdapterASaturatingTarget` have no randomness.
