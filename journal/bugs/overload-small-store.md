# Overload control took a small store's backlog for its latency

An independent tester (a model) found it in the overload test's model, on c28cc45 too. On a store that runs 16 to 60 commands at a time, locks were held for 1 to 2.7 s, as long as without control.

## Cause

A probe ended while the store still had a queue:

- Its last samples were writes that had begun during the backlog.
- The 64 writes for each adapter that count as no load are a queue in such a store, and so are the transactions of the eight commands that the gate always admits.
- A deep backlog outlasted the probe's 3 s.

## Fix

A probe waits for writes that began after the drain, for up to six times its highest latency, between 3 and 8 s. If the latency fell with the load and is still between 25 and 500 ms, the probe goes on with two commands of new work until it stops falling. An adapter for which that helped joins the next probe even without a queue.

Locks are now held for about 170 ms. In 4 of 1,221 runs the mean was 310 to 620 ms, for [two further reasons](overload-probe-of-one-adapter.md).

## Still open

A probe whose latency is above 500 ms after the drain is not extended. So backlogs of 2 s and more for each command, and a store that runs four commands or fewer, are controlled only in some runs or not at all.

## Cost

Such a probe lasts at least 0.2 s and three store latencies longer. On FoundationDB with replies delayed by 900 ms, 3, 1 and 4 of 40 seconds were below half the rate, against 2, 4 and 3 before.

## Failed attempts

| Variant | Result |
|---|---|
| The extension ends as soon as the latency is below 25 ms | The last adapter measured the others' resumed load in 3% of the runs. |
| An extension at any latency | It controlled most of those models, but gave 7 low seconds in the run at 900 ms. |
| Above 500 ms, a probe goes on while each sample is lower | Two of those models were controlled in only 7 or 8 of 20 runs. |
| A limit that is scaled down after the probe, and probes without a queue | 7% failed runs with the deepest backlog, against 2% |

## Tests

`TestOverloadOfSmallStoreKeepsLocksBrief`, and the expected failure `TestOverloadWithLatencyOfSecondsKeepsLocksBrief`.

[Measured queues](../overload-queues.md) have since replaced this control, and closed what is open here.
