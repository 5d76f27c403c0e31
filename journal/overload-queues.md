# Overload control that measures queues

## Problem

[The first control](overload.md) inferred a queue from the latency of writes. A slow store looks the same, so it had 24 constants and three kinds of probe, and still had three known issues. On separate machines it slowed a cluster after each outage, beside a backup and beside FoundationDB's data movement.

## The signal

The adapter measures the least wait in 100 ms, as CoDel does, in the queues that it can see.

| Choice | Reason |
|---|---|
| A write waits for a commit slot only from the time that a full group leaves it behind | With group commit, busy slots only make groups larger. A plain wait for a slot would again take a slow store for overload. |
| The wait in the client's throttle stands for the store's queue bytes | The throttle already converts those bytes into a rate. Its wait has the unit of the other signals, and is 0 until that rate is reached. |
| Only the waits of small reads count | 1,000 scans always queue for their own pool, and delay no small command. |
| An iteration of a loop counts with its oldest command, and the worst loop counts | Streams are served in round-robin order, so one with few commands has no wait at any load. |
| A stream's pause for its unanswered commands or unsent replies does not count | At first it did. With 8,192 commands at the gate, the stream's later ones were always old, so the limit stayed at its minimum and commands were shed. `TestMessageOfManyCommandsIsAnsweredCompletely` showed it on a busy machine. |
| An iteration that starts no command counts with the last arrival | The first version took no sample there. Resumed commands filled whole iterations, the delay read 0, and the limit grew from 511 to 8,447 within a second. |

## Wrong guess: a limit on all running commands

The first gate limited the running commands, as before, and corrected that limit by Little's law. It passed every existing model. Three real adapters on one or two cores then swung between a limit of 4 and 300 about once a second, with execution delays of 100 to 600 ms (a busy machine, the stand-in store).

- The queue of an adapter that is short of CPU is in its sockets, before the gate, so its commands do not count as running.
- A cached read takes no time, so any number of them pass through one slot.
- Once the lock holders have drained, the same limit admits about five times as much new work. Its further commands arrive only after the clients' round trips.

So the gate now counts only new work, and a slot stays occupied for 10 ms after its command. That makes it a rate limit for commands that take no time, and a concurrency limit for those that wait for the store. The model got a case for it: `TestOverloadOfAdaptersKeepsLocksBrief`.

## Control laws

Each cell is the throughput and the mean time for which a lock is held, over two seeds of `loadModel.simulate`. With jitter, one latency is drawn every 500 ms, and both figures are relative to no control. The first six rows queue for the store, and the last three before the gate.

| Sessions, slots, latency | None | Ratio | AIMD | Chosen |
|---|---|---|---|---|
| 5,000, 100, 20 ms | 1.00, 2,000 ms | 1.00, 65 ms | 1.00, 80 ms | 1.00, 75 ms |
| 1,000, 16, 20 ms | 1.07, 2,500 ms | 1.00, 74 ms | 1.00, 95 ms | 1.00, 80 ms |
| 400, 2, 20 ms | 1.14, 8,000 ms | 1.02, 375 ms | 1.02, 415 ms | 1.02, 364 ms |
| 5,000, 1,000, 250 ms | 1.07, 2,500 ms | 0.92, 612 ms | 1.00, 518 ms | 1.00, 835 ms |
| 2,000, 40, 5 to 60 ms | 1, 100% | 0.96, 4% | 0.96, 4% | 0.97, 4% |
| 3,000, 600, 20 to 600 ms | 1, 100% | 0.90, 29% | 1.04, 24% | 1.07, 39% |
| 5,000, 10, 1 ms, clients take 5 ms | 1.00, 1,000 ms | 0.92, 70 ms | 0.97, 76 ms | 1.00, 49 ms |
| The same, clients take 50 ms | 1.00, 1,000 ms | 0.86, 175 ms | 0.94, 191 ms | 1.00, 149 ms |
| 5,000, 20, 1 to 4 ms, clients take 5 ms | 1, 100% | 0.78, 20% | 0.87, 20% | 0.95, 26% |

Figures above 1 come from sessions that commit in waves. *Ratio* multiplies the limit by the square root of the target over the delay, between 0.8 and 1.25, as the first control did. *AIMD* removes a tenth or adds two slots. [overload-control-laws.patch](../experiments/overload-control-laws.patch) has both, and prints this table.

A queue before the gate integrates the excess rate, so a law that only corrects the limit oscillates there. The chosen one keeps a slow estimate of the capacity, and divides it by a term that follows the delay at once. Its parts, on the last three rows:

| Step | Throughput |
|---|---|
| Little's law on the gate for new work | 0.76, 0.73, 0.71 |
| The separate term for the delay | 1.00, 1.00, 0.85 |
| That, but the estimate also falls while the queue drains (rejected) | 0.93, 0.84, 0.75 |
| A target of 10 ms for 5 | 1.00, 1.00, 0.87 |
| A return halfway to the recent maximum | 1.00, 1.00, 0.95 |

A gate that is only open or closed was tried with the first gate. It shortened no lock by more than a tenth, except on the store of two slots, because each opening admits the whole backlog.

## On FoundationDB

All runs are `freight` with 16 front ends, three copies and three adapters, on an otherwise idle 32-core virtual machine. Each is a single run.

**The target.** The adapters shared two cores, and a closed loop committed 3,837 a second. One run at twice that rate changed the target every 12 to 16 s, before the return to the recent maximum existed.

| Target | Committed a second | Mean prewrite, ms |
|---|--:|--:|
| No control | 3,380 | 240 to 600 |
| 20 ms | 3,550 | 36 to 55 |
| 5 ms | 3,130 | 28 to 57 |
| 2 ms | 3,300 | 17 to 43 |

The dips at 5 ms followed spells of about a second in which every adapter was slow, probably garbage collections. The limit then took as long again to recover. That led to the return to the maximum, and to 10 ms.

**Below saturation.** At 80% of a closed loop's 9,121 and 8,089 a second, two adapters never had a limit in 26 s. The busiest had one for 4.4 s and a waiting command in 11 of 258 ticks. Both runs held their rate. The machine's kernel has no `netem`, so a round trip of 3 ms was not measured here.

**A queue inside storage.** The budget for small reads admits well over a thousand for each adapter, so a saturated storage server would hold a queue of about a second that no wait in the adapter shows. Fewer slots would throttle a distant store. Instead, the least latency of reads is compared with that of a concurrent request for a read version, which crosses the same network.

With three storage processes on one core beside eight busy loops, that delay rose to 0.6 s and started the control, and prewrites took 15 to 100 ms instead of 115 to 270. But the rate fell to about 2,200 a second, against 3,900 without control afterwards. Storage stalled every few ticks, each stall restarted the growth of the limit, and that growth was also scaled down for slow commands. Now the estimate falls only after a delay of 300 ms, and the scaling is gone. In the model that costs longer locks on the store of 250 ms, about 810 ms instead of 714. This run was not repeated.

## Five minutes at twice the capacity: a miss

[A later entry](overload-lock-holders.md) has the cause, and replaces the control law above.

`bench/overload.sh` ran once, with 500,000 rows, three storage processes, and the three adapters on two cores.

| Goal | Result |
|---|---|
| 85% of the peak | **54%**: 3,127 a second against 5,811, and level from the first minute on |
| Only retryable errors | **833 of about 940,000 transactions failed**; the five that were printed are lock wait timeouts of `bill`. No violation. |
| Bounded memory | The largest adapter went from 757 MB to at most 2,175 MB, with a record cache of 1 GiB that was still filling |
| Normal latency within 10 s | A p99 of 12 to 32 ms in the four seconds that were recorded after the backlog's end |

The adapters' ticks show why locks were held too long. The execution delay was above its target in half of them, and averaged 20 to 140 ms. The backlog moved from one adapter's gate to another's every few seconds. An adapter without waiters keeps a limit that is too high, or has none, and then takes a queue of up to 400 ms when another one drains its gate. In one such spell a limit grew from 31 to 218 in 1.5 s. In that build a short delay did not restart the growth, which added the last doubling, so that change was reverted. The table's last column is from that build, and the present one is within 0.01 and 4% of it.

Two things make the run harder than intended, and were not measured apart. The peak was 7 s on fresh data without garbage collection, while the overload had it; the script now measures both alike. And 50,000 accounts make the busiest one 2.5 times as busy as in the standard data set. The adapters also counted about four commands of new work for each commit, twice as many as in the closed loop, which was not traced. The first control was not run on this cluster.

What stands in the way: each adapter controls only the new work that it admits, while its queue is filled by the transactions that all adapters admit. The next step is for all to follow the highest delay in the cluster, which their heartbeats already carry to placement.
