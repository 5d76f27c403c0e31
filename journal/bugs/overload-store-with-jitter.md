# Overload control misjudges a store whose latency varies widely

**Found in** a model. It has not been shown on real processes. The bug is open.

**Symptom.** The store draws one latency for all commands every 500 ms. Each run is compared with the same latencies without control, over 20 s.

| Store | Result |
|---|---|
| 150 to 450 ms, no queue | Over 90% of the throughput in all of 400 seeds |
| 20 to 600 ms, no queue | At most 90% in 78 of 400 seeds, and 24% in the worst |
| 5 to 60 ms, 40 commands at a time, 2,000 sessions | Locks are held at least half as long as without control in 7 of 100 seeds |

**Cause**, from the code. A probe takes the lowest of a few ticks for the latency without load. After a fast interval the target is below the store's mean latency, and the limit falls until the next probe. [The detection of a slower store](../overload-slow-store.md) restarts whenever the latency falls, because a draining queue looks the same. Conversely, a slow interval raises the target of a store that does have a queue.

**Failed attempts**, with 50 seeds each. None restores the throughput, and each lengthens the locks on a saturated store.

| Variant | Second store: lowest and mean throughput | Third store: mean hold time |
|---|---|---|
| Unchanged | 39%, 92% | 411 ms |
| A descent survives fast ticks until half of its limit is back | 40%, 93% | 518 ms |
| A probe lowers the latency without load only halfway | 56%, 95% | 541 ms |
| A latency that doubles with few writes raises the target at once | 43%, 94% | 953 ms |
| All three | 57%, 96% | 983 ms |

**Tests.** `TestStoreWithModerateJitterKeepsItsThroughput`, and the expected failures `TestStoreWithWideJitterKeepsItsThroughput` and `TestOverloadOfStoreWithWideJitterKeepsLocksBrief`.

[Measured queues](../overload-queues.md) have since replaced this control, and closed what is open here.
