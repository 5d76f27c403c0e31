# Overload control fails in some orders of events

**Found by** running the overload tests' models in many orders. After [a seed began to select the order](overload-probe-of-one-adapter.md), each test covered only one or two.

**Method.** `loadModel.simulate` runs the real gate and control as discrete events on one goroutine, at about a third of the goroutine model's cost. It draws a new order for the events of each millisecond, ticks included. CI runs six models with seeds 0 to 15, with aligned and with random tick phases, against the limits of the goroutine tests:

```sh
go test ./internal/adapter/admission -run ManyEventOrders -seeds 16
```

If an auxiliary probe may raise the target again, seeds 3 and 14 fail.

**Result.** With 400 seeds, 1 of 4,800 runs failed: 2,000 sessions on a store of 30 commands held locks for 881 ms instead of 170. None of 240 runs of the goroutine model failed.

**Cause.** An adapter with few writes takes the others' load for a slower store, and raises its target and limit. The next probe corrects the target but keeps the limit. The store's queue refills, and another adapter makes the same mistake. That repeated for 40 s.

**A deeper backlog** is missed far more often. Locks were held for 300 ms or more in 307 of 1,000 seeds if a command takes 1.25 s without control, on a store of 16 commands, and in 440 of 600 at 1.7 s on one of 30. These runs were not traced; see [the limits of a probe](overload-small-store.md#still-open).

**Failed attempts.** Both remove the one failure. Neither was kept.

| Variant | Result |
|---|---|
| A probe that lowers a provisional target scales the limit with it | The lowest throughput of 50 seeds on [a store with jitter](overload-store-with-jitter.md) fell from 45% to 33%. |
| The same, only after two probes that found a small store | One seed on that store lost 62% of its throughput. On the store of 16 commands, hold times were shorter in 108 of 1,000 seeds and longer in 61. |

**Tests.** `TestOverloadLimitsHoldInManyEventOrders`, and the expected failures `TestLimitAfterProvisionalTargetKeepsLocksBrief` and `TestOverloadWithLatencyAboveOneSecondKeepsLocksBrief`.

[Measured queues](../overload-queues.md) have since replaced this control, and closed what is open here.
