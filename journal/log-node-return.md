# Stalls around a missing log node

## Problem

On separate machines, commits fell to 73% and 87% of the offered rate for one second, 7.4 s after a log leader was killed and 10.9 s after one was cut off.
Both seconds coincided with that node's return, so the guess was a single cause: the leader's work to catch it up. Local runs showed two stalls that fit.
Neither was confirmed on separate machines, where a [small run with both changes](fault-testing.md#the-check-of-commit-e7d9c69) still had one second at 82%.
The local fault suite had three storage nodes, which all read from the leader, so it could not show the first. It now takes `--storage-nodes`.

## Storage nodes gave up a working stream

With five or more storage nodes, each prefers one of the two followers. While that follower was silent, its storage nodes dropped their working stream
every 5 s to try it again, and waited 400 ms for an entry. They did so together, and after an election they also went straight to the old leader.
The dip at 10.9 s fits the second such attempt after an election at 0.9 s.

| Option | Decision |
|---|---|
| Try less often, or at staggered times | Each attempt still stalls a node. |
| Subscribe twice, and drop the slower stream | It needs a second reader and doubles the traffic for the overlap. |
| Let the leader announce which followers are current | A follower that the leader reaches can be cut off from a storage node. |
| Ask the preferred node for its version beside the running stream, and change only if it is not behind | Built |

These are alternating runs of `kvbridge fault-suite --storage-nodes 5 --rate 3000 --rows 500000 --faults kill/log-leader,isolate/log-leader,isolate/log-follower --fault-hold 16s --fault-gap 8s --warm-up 25s`, with this change alone:

| | Before | After |
|---|---|---|
| Stalls of 150 to 470 ms at intervals of 5 s during a partition | in every run | none |
| p99 of the run, ms | 186, 164, 196 | 82, 128, 172 |
| Longest transaction when the leader is cut off, s | 1.1, 1.2, 1.1 | 0.7, 0.7, 0.8 |
| The same when it is killed, s | 1.5, 1.1, 1.0 | 0.6, 1.0, 1.4 |

The random election timeout decides the last row. A follower that falls silent still stalls its storage nodes once, for 400 ms.
A log node of an earlier release reports no version, so during an upgrade a storage node stays with the stream that it has.

## The leader encoded 16 MiB under its mutex

A stall of 150 to 300 ms remained at each return. When a follower accepts a probe, Raft fills its whole window in one step, and the leader encodes and queues
those messages under the mutex that every commit needs. The window is now 4 MiB, which is also the bound on uncommitted bulk work.

Alternating runs, with a follower killed for 25 s at 1,500 transactions a second, and a scratch build that timed the mutex. Other jobs kept the load average at 24 to 33.

| Window | 16 MiB | 4 MiB |
|---|---|---|
| The leader's longest hold at the return, ms | 116, 90, 111 | 35, 24, 20 (and 46 in that run, 1.4 s later) |
| Longest transaction in that second, ms | 182, 153, 221 | 82, 87, 51 |
| Import of 1 million rows at a round trip of 2.7 ms, s | 13.2, 14.6, 11.9 | 13.8, 12.6, 11.9 |
| `wide-rows` in a closed loop at that round trip, per second | 4,755, 5,890, 5,730 | 4,887, 5,538, 6,278 |

The round trip came from a TUN device on one machine. Neither load saturates a link of 120 MB/s; by calculation, 4 MiB carries that rate while a follower acknowledges within 35 ms.
Encoding outside the mutex was not built: it needs a sender goroutine for each peer, which adds a wake-up to every commit or a second path for catching up.

## Cost without faults

`freight` at 15,000 a second, with both changes against 0c77dec, alternating on one data directory with a restart before each run:

| Series | Steal, % | 0c77dec | With both changes |
|---|---|---|---|
| 12 s, the new commit first; p50 in ms | 0 to 0.1 | 14.6, 12.9, 13.5 | 16.3, 16.6, 17.2 |
| 8 s, all with a backlog from the warm-up; p50 in ms | 0.9 to 1.5 | 70, 91 | 27, 32 |
| 12 s, the old commit first, overloaded; commits a second | 44 to 46 | 3,390, 3,136, 2,803 | 3,375, 3,151, 2,911 |

A repeat of the last series met the same steal and was stopped. The first series suggests a cost of about 3 ms, and the others are too noisy to test it. One guess was that storage nodes stay on a follower, which lags when they should read from the leader.
Their connections showed that they move to the leader, at the start and after an election. The window is the remaining suspect. It needs a comparison on a quiet machine.
