# One adapter's probe measured the others' load

**Found by** `TestOverloadOfSmallStoreKeepsLocksBrief`, in 4 of 1,221 runs. For a while the test took the majority of five runs, which hid them. An independent tester (a model) traced them.

**Causes.**

- An adapter on a small store joined the next probe for the others' sake. If they ran none, it took their load for the store's latency and tripled its target. They then took its load for a slower store.
- A write that started or ended simultaneously with a tick counted as running at that tick, but gave no sample in the next. With few writes, whole ticks had no sample, and the probe took that for a constant latency.

**Fix.** Such a probe can only lower the target. A mutex and a tick index assign each write to its ticks.

**Result.** With the test's earlier model, which leaves the order of simultaneous events to Go, none of 3,000 runs with 500 sessions and 695 with 4,000 exceeded 171 ms; before, 2 of 246 and 1 of 58 exceeded 300 ms. Now a seed selects that order, and [a simulation covers many seeds](overload-event-orders.md).

**Cost.** Two mutex acquisitions for each write.

**Failed attempt.** Lowering the limit after a probe made a store of 12 commands fail in 14 of 150 seeds, against 1.

**Still open.** In that store, three adapters' minimum of eight new commands is a queue that can pass for a slower store. Locks are then held for up to 400 ms instead of 230.

**Tests.** `TestProbeThatNoOtherAdapterJoinsKeepsLocksBrief`, `TestWriteThatStartsAtTheTimeOfATickIsALatencySample`, and the expected failure `TestStoreThatMinNewCommandCountSaturatesKeepsLocksBrief`.

[Measured queues](../overload-queues.md) have since replaced this control, and closed what is open here.
