# Lasting overload, and the cost of a message

The latency target and its probes were later replaced by [measured queues](overload-queues.md).

## Problem

Offered twice its capacity, a cluster lost throughput and failed transactions with lock wait timeouts. Every command of a lock holder waited
behind new transactions, so a popular row changed hands less often than it was asked for.

All figures are from an otherwise idle 32-core virtual machine and the stand-in store: `freight` on 1 million rows, 16 front ends, three adapters
on one core each (`CORE_PLAN="1 2 3"`). Overload is 18,000 a second for 27 s with up to 8,192 sessions. The lock wait timeout was 20 s instead of 50 s, so that
a short run shows the failure. Peak is a closed loop of 512 sessions for 6 s, just before. The variants ran in turn, three times each.

## Results

| Variant | Peak, a second | Overload, a second | Adapter CPU in overload, ms a transaction | Failed transactions |
|---|---|---|---|---|
| Before | 6,428, 7,152, 8,068 | 6,052, 5,481, 6,058 | 0.479, 0.534, 0.479 | 351, 634, 323 |
| A throttled stream runs for 0.5 ms, not for one message | 6,860, 8,140, 7,838 | 6,793, 6,876, 6,688 | 0.436, 0.428, 0.442 | 518, 511, 486 |
| That, and new work waits at a gate | 7,843, 7,919, 8,237 | 6,437, 7,324, 7,031 | 0.435, 0.389, 0.400 | 0, 0, 0 |
| Those, and a stream keeps its finishing goroutine | 8,478, 8,217, 8,520 | not run | | |

The gate costs memory: the largest adapter peaked at 980 to 990 MB against 815 to 840 MB. The last change saves 4% of the adapter's CPU at the peak
(0.344, 0.352, 0.338 ms against 0.367, 0.364, 0.349), and nothing measurable with 40 front ends at 3,000 a second (0.766, 0.784, 0.739 against 0.774, 0.762, 0.762).

## Options for the gate

| Option | Outcome |
|---|---|
| Refuse new work at once with `ServerIsBusy` | Not built. client-go then sleeps 1 to 10 s, too coarse to control a queue, and an unlucky transaction is refused again and again. |
| A fixed limit on running commands | Not built. The right value differs tenfold between a small cluster and a large one. |
| A limit that follows a fixed target latency | Not built. A store that is slow at any load would drive it to its minimum. |
| A target relative to the latency without load, measured by short probes as in BBR (chosen) | The probes are aligned on the wall clock, because the other adapters' load on the store would otherwise count as the base. |

With a target of 10 ms, one adapter carried 2,998 a second without a failure, against 3,402 with 388 failures without the gate (one run each).
Short queues make small batches, so the least target was first set to 20 ms, as in the table above. The short runs hid that this was too high:
the busiest accounts served slightly fewer transactions than they were offered, and sessions collected there over minutes. Overload for 5 minutes
with the default timeout of 50 s, one run each:

| Least target | Peak just before | Overload, a second | Failed transactions | Largest adapter, start and peak |
|---|---|---|---|---|
| 20 ms | 6,780, 7,279 (9,542 afterwards) | 6,032 | 2,691 | 771, 1,596 MB |
| 8 ms (chosen) | 7,670, 6,804 | 6,178 | 0 | 814, 1,457 MB |

In the second run one adapter held the whole queue throughout, and the other two were never overloaded. Its host was also disturbed by other tenants.

## Wrong guesses

Three versions of the gate did nothing, because they could not see the backlog:

| Signal | In overload |
|---|---|
| Duration of locks and prewrites | About 10 ms, less than at the peak |
| That, and the wait for a processor | 1 to 5 ms more |
| That, and the wait in the intake throttle | 3 to 8 ms more |

A goroutine profile showed 63 of 64 streams in the intake throttle. It keeps the run queue short by design, so the backlog was in gRPC's receive
buffers, many messages deep. The signal that works is the time since a stream's buffer was last empty. At first a probe counted that delay as part of the base
latency, got a target of 294 ms, and let everything through.

## The cost of a message

With 40 front ends nearly every command has its own message. In a profile from a busy machine, socket writes took 10.5% of an adapter, socket reads 7.5%,
decoding 4%, and gRPC's hand-offs between its goroutines about 13%. Only the last part is avoidable, and only with an HTTP/2 server of our own, which was not built.

## On FoundationDB and separate machines

Five adapters of 8 cores had held 15,000 a second with warm caches, at a mean of 47 ms for locks and prewrites. That is about twice the 25 ms that
started the gate. In each row below all adapters were restarted and then offered 15,000 a second at once, which overloads cold adapters. The figures are
single runs of 25 s after 30 to 35 s, and the builds also differed in their commit slots and commit interval.

| Target | Committed a second | p50 | Failed |
|---|---|---|---|
| 3 times the latency without load, at least 20 ms | 11,840, with a growing backlog | 12 s | 0 |
| 12 times | 16,127, with a shrinking backlog | 0.7 s | 0 |
| No gate | 11,195 | 14 s | 12 |

So the gate helps, but a low target holds the rate below the offered load, and the overload then never ends. A factor of 12 everywhere failed the queueing
model, and would undo the 8 ms above. `computePeakLatency` is a line fitted to those two clusters, not a law. A limit that climbs along the measured
throughput would need no such constants; it was not built.

The same work found that the moving average restarted from 0 when the gate became inactive. That discarded the target, so a slow store was probed again after 3 s.

Wrong guess: the first row was blamed on the gate alone, because the machines showed a third of their CPU idle. These virtual machines saturate at that reading.

[peak-on-foundationdb.md](peak-on-foundationdb.md#faults) has the two later changes: the limit's initial value, and fewer probes of a remote store.

## A store that is slow for another reason

The gate takes any latency above its target for overload. When the store slows down by itself, as at the start of a backup, a lower limit does not help, and the limit collapses.

The test cluster had the stand-in on separate machines: two adapters of 3 cores, 10 million rows and 24 front ends. *Slow store* is 3,000 to 3,500 transactions a second
while 40 ms are added to all that the log machines send. *Overload* is 12,000 a second for 60 to 80 s, with 12,288 sessions. Each cell is one run, and the rows are from two sets of machines.

| Variant | Slow store: worst p99 of 3 or 4 s | Overload: committed a second | Overload: failed |
|---|---|---|---|
| No gate (first set) | 0.8 s | 7,500 for 28 s, then falling to 3,600 | 20 in 60 s |
| The present gate (first set) | 3.4 s | not run | |
| A target that rises when the gate costs writes (first set) | 3.1 s | not run | |
| The present gate (second set) | 17 s, with a twentieth of the rate for 9 s | 4,535 | 0 |
| The rising target, a start after 10 s, a target that descends from the present latency, and no probe for 30 s (second set) | 2.4 s | 5,730 | **264** |

The last variant is `experiments/overload-rate-guard.patch`. **It is not in the product**, because its failures are lock wait timeouts in the case that the gate exists for. Its first dip
counted as a cost of the gate, so the target rose, the queue emptied, and the raised target then kept the gate inactive. The queueing model of the unit tests passed, because it has no popular row.
The present gate pays for its zero with a fifth of the rate, and its limit swings between 8 and 1,000.

Three earlier forms of the rising target failed that model:

| Form | Failure |
|---|---|
| Compare the rate of locks and prewrites with the rate before the gate | Sessions start in a wave, so the earlier rate was out of reach, and the target rose without end. |
| Compare all writes, once a second | Noise of 5% raised the target to 1.5 times the overload's latency. |
| Sum the deficit | One adapter's raised target takes the store from the others, which then raise theirs. Ignoring the deficit once the latency has halved ended that. |

Latency and rate cannot tell the two cases apart, since without a gate the rate holds for half a minute. What differs is the harm: waiters collect on a row that still changes hands.
A gate that starts on that signal was not built. The row's owner would have to tell the adapter that is overloaded.
