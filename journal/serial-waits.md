# The serial waits of a write

**Problem.** At 5,000 transactions a second a `bill` should take at most 12 ms, and the rate at a p99 of 50 ms should be twice TiKV's, with no more CPU. [Earlier work](write-latency.md) sent every lock to the witnesses. The closed loop still left a third of the cores idle.

**Decision.** Change nothing in the path of small commands. Every wait that can be shortened costs CPU, and nothing that was tried raised the peak. The time went to [locks in runs](packed-locks.md) instead, where the gap was far larger.

One virtual machine with 32 AMD EPYC vCPUs ran c0e49bd5 on FoundationDB with three copies, 5 million rows and two front ends, and nothing else. Its closed loop varied between 12,000 and 25,000 a second within minutes, with little steal time. So [a patch](../experiments/loop-settings.patch) changed the settings every 2 or 3 s within one run, forwards and then backwards.

## Where a `bill` waits

Means of the clients' and servers' histograms at 5,000 a second, in ms, over three turns of 2 s. A `bill` is five timestamps, three locks and the slowest of about four prewrites; the sum takes the mean one.

| | Default | No pacing of the loops | A tick of 0.3 ms | Witness batches of 0.1 ms | All three |
|---|--:|--:|--:|--:|--:|
| A timestamp | 0.59 | 0.59 | 0.61 | 0.55 | 0.68 |
| A lock | 2.67 | 2.30 | 2.48 | 2.38 | 1.81 |
| of which the witness batch, with a sync of 0.3 | 0.76 | 0.93 | 0.72 | 0.70 | 0.72 |
| of which the rest of the adapter's time, store reads included | 1.13 | 0.88 | 0.96 | 0.91 | 0.63 |
| A prewrite | 5.33 | 4.93 | 3.89 | 5.03 | 3.52 |
| of which the store commit | 2.68 | 2.42 | 2.29 | 2.40 | 2.35 |
| of which the tick, and the rest of the adapter's time | 1.76 | 1.88 | 0.78 | 1.79 | 0.65 |
| **Sum** | **16.3** | 14.8 | 14.4 | 14.9 | **12.4** |
| p50 of all transactions, by turn | 11.4, 11.9, 10.6 | 11.2, 9.5, 9.8 | 9.2, 9.3, 10.1 | 10.4, 9.8, 12.1 | 9.0, 7.8, 8.7 |
| The adapters' CPU, µs a transaction, by turn | 897, 1,058, 651 | 730, 1,097, 722 | 855, 1,082, 791 | 663, 766, 729 | 1,249, 1,075, 1,046 |
| That of FoundationDB's logs and proxies | 278 | 272 | 423 | 265 | 434 |

So all three together nearly reach 12 ms, for about a quarter more server CPU. TiKV's median `bill` took 10.5 ms on this machine, with locks in memory and no confirmation. At 12,000 a second the three gave a p99 of 37, 38 and 54 ms against 64, 42 and 35, for 11% more CPU in the adapters, logs and proxies. An operator can have the tick's share with `--commit-interval`.

## Changes that gained nothing

Closed loops of 400 to 600 sessions. Lists give the turns, in thousands a second.

| Change | Guess | Base | With it |
|---|---|---|---|
| A loop sleeps in a system call, and so keeps its thread | It wakes on a core with cold caches | 12.2, 16.0, 15.6 | 12.2, 14.7, 14.0 |
| Each loop completes its own store reads, commits and witness answers | The first loop is the bottleneck | 17.5, 19.8, 22.1, 24.4, 25.8 | 19.3, 18.4, 22.3, 25.7, 24.2 |
| 8 threads in an adapter in place of 5 | Four loops leave none for the rest | 14.3, 21.5, 21.6, 25.0, 25.2 | 17.5, 19.8, 22.1, 24.4, 25.8 |
| At most two loops | Further loops only share cache lines | The same | 17.5, 17.4, 23.7, 22.8, 22.8, with 12% less CPU in the adapters |
| Pacing of 1 ms and witness batches of 2 ms | Fewer wake-ups | The same | 18.1, 18.5, 21.3, 23.6, 21.9 |
| A tick of 6 ms | Fewer commits | The same | 18.1, 18.8, 23.6, 24.5, 25.5, with a fifth less CPU in the logs |

Two clusters at the same time, each at 5,000 a second, compared two more. The figures are the adapters' µs a transaction.

| Change | Without | With |
|---|---|---|
| A profile-guided build, which took 75 s | 639, 606, 641, 561 | 630, 591, 615, 570 |
| `--cache-mib 4096` | 584, 546 | 566, 576, with 14 to 18% fewer store reads. Most misses were a block's first use. |

A load generator with 10 threads in place of 16 gained 6 to 16% in four of five turns. It would change TiKV's runs too, and was left.

The same method compared c0e49bd5 with 8c913537, before format 4 and the round's other fixes, at 4,000 a second: 1.91, 1.87 and 1.85 ms of server CPU against 1.63, 1.75 and 1.78. The newer one's data had grown to twice the size, so that is an upper bound.

## The tail

A run of 75 s at 12,000 a second had a p99 of 35 ms, and six seconds with one of 48 to 121 ms. In each of the six an adapter finished a cycle of Go's collector, as in 28 seconds in all, and in five it also moved connections between its loops. Checkpoints, garbage collection of versions, disk writes and steal time were no higher in them, and the mean store commit rose to 3.8 ms at most. The mean store read was 2 ms at most.

## What stands in the way

1. **The idle cores are no reserve.** A loop of integer additions took 0.74 s on one vCPU and 1.28 s on all 32, so they compute as much as 18.5. With idle-priority spinners on all of them, the closed loop fell by half.
2. **The front ends.** They take 0.34 to 0.49 ms a transaction in a closed loop, beside either engine, and that is nearly all client-go. TiKV and its front ends take 1.47 ms, so twice its rate leaves the servers about 0.3 ms. They take 0.55 to 0.8.
3. **Cache misses, spread evenly.** A cache line takes 50 or 230 ns between two vCPUs, depending on where the host has put them. At 10,000 a second the adapters took 434 µs a transaction on one loop each, which was saturated, and 678 µs on three. Of the profile's difference a third was system calls and thread wake-ups, and nearly every other function took half as long again. The largest single item is FoundationDB's client, with a fifth; no function of kvbridge's own has over 2%.
4. **Guarantees.** A durable lock costs a round trip and a sync that TiKV's does not, and a timestamp [a confirmation](confirmation-rounds.md).

Loops that each own their regions would remove the shared cache lines, but every request would then cross between two threads. That is a redesign, and was not built.

## Wrong guesses

- "Completions on a command's own loop gain 9%," in each of four rounds. The script had ignored the warm-up in the report's timeline, and so credited each turn to the next setting. Request counts that did not fit the rates showed it. The first of the changes above is corrected by that shift, and the others ran afterwards.
- "Idle cores mean that the machines wait for each other." They do, and shortening the waits takes the CPU time that the idle cores seem to have.
