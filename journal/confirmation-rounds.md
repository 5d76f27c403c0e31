# Cheap confirmation rounds

## Problem

Before each timestamp the leader asks the other members whether it still leads, because [a pause can be hidden from its clock](hidden-pause-stale-read.md). A timestamp took twice the PD double's time, and cost the three members 700 µs of CPU and 19 context switches. Rounds never overlapped. Between machines (2.7 ms) the fixed hedge of 2 ms also gave every request a read version.

## Roofline

One round trip to another process is necessary. A paused leader and a running one have the same memory and the same clock, and an unchanged client's request carries no evidence. So the least is four wake-ups: the leader, two members, and the leader again. On these virtual machines a wake-up costs about 30 µs of CPU and 45 µs of latency, and a write that wakes a thread 20 µs.

## Decision

Ask all members, as before, and remove every other wake-up. `format/confirmation` has the protocol and the client, which [the adapters](reads-at-the-maximum-timestamp.md) use too.

- `Tso` is on the port's event loop. The requests of an iteration join one round, whose bytes the loop writes itself.
- One goroutine reads the reports in turn, since all are needed, and posts the result. In an idle process it runs on the loop's thread.
- These sockets and the lease's clock use raw system calls.
- A second round starts 500 µs after one in flight, up to 16. So near members batch, and distant ones overlap.
- The hedge delay is twice the store's measured latency, from 2 to 20 ms. While a report is overdue, a round asks the store at once.
- `placement --trust-clock` skips the round, as PD does. It is off by default.

## Measurements

`experiments/tsobench/members.sh`, in an earlier form that printed the leader and the others apart. The stand-in store, 2 threads for each member, and an idle virtual machine with 32 AMD EPYC cores. The two loaded cases ask for 20,000 timestamps a second. Cells are three alternating runs of 1.5 s. CPU is that of all members, and includes about 0.15 cores of background work. Each row adds one change to the row above.

| | Serial p50, µs | CPU, µs a message | Switches | 2 front ends: p50 | CPU | 40: p50 | CPU |
|---|---|---|--:|---|--:|---|--:|
| PD double (32 threads) | 249, 244, 262 | 201, 196, 209 | 6.0 | 458, 452, 485 | 184 | 628, 670, 677 | 265 |
| Before | 524, 472, 519 | 715, 659, 708 | 19.2 | 896, 1,040, 934 | 541 | 1,184, 1,360, 1,230 | 162 |
| The new client | 494, 473, 498 | 673, 647, 682 | 18.8 | 950, 918, 931 | 530 | 1,258, 1,276, 1,246 | 162 |
| `Tso` on the loop | 395, 394, 404 | 491, 498, 502 | 14.3 | 798, 839, 879 | 403 | 1,880, 1,847, 1,685 | 120 |
| Raw system calls | 333, 338, 343 | 289, 288, 292 | 6.4 | 733, 760, 690 | 243 | 2,101, 2,125, 1,796 | 108 |
| The window estimator's PING answered late | 303, 347, 332 | 261, 300, 277 | 6.4 | 667, 753, 737 | 233 | 1,107, 1,207, 1,173 | 87 |

The last row is the design. The alternatives ran in a second series ([patch](../experiments/tsobench/confirmation-variants.patch)), with a busier host in its last two runs.

| | Serial p50, µs | CPU, µs a message | 2 front ends: p50 | 40: p50 |
|---|---|---|---|---|
| PD double | 255, 260, 286 | 205, 209, 230 | 445, 496, 510 | 623, 702, 789 |
| **All members** | 343, 353, 357 | 288, 302, 317 | 710, 783, 791 | 1,264, 1,586, 1,243 |
| The leader spins for the reports | 396, 401, 432 | 354, 360, 377 | 758, 844, 803 | 1,142, 1,582, 1,249 |
| One member, without the election that it needs | 249, 301, 292 | 182, 220, 223 | 590, 627, 623 | 1,033, 1,102, 1,059 |
| `--trust-clock` | 181, 198, 199 | 88, 98, 98 | 390, 390, 374 | 510, 540, 489 |

`bench/breadth` gives [1.2 to 1.3 times the double's time](reads-at-the-maximum-timestamp.md#measurements), and gave 2.0. A third series, on 3093d75 with a TiKV cluster that had just started, gave 1.61 serially and 1.44 concurrently. The goal was 1.2.

`freight` on FoundationDB with three copies, 100,000 rows and 2 front ends, one run of 4 s each. The later build has other changes too, and a witness that syncs through the page cache.

| | Transactions a second | `Tso` messages a second | Witness syncs a second | Placement's cores | CPU, ms a transaction |
|---|--:|--:|--:|--:|--:|
| 2ffdb44 | 3,993 | 2,115 | 1,154 | 1.40 | 0.350 |
| 88a223b | 3,970 | 3,923 | 1,797 | 1.12 | 0.281 |
| 2ffdb44, closed loop | 8,255 | 900 | 1,211 | 0.98 | 0.118 |
| 88a223b, closed loop | 10,176 | 1,940 | 1,330 | 0.84 | 0.083 |

Two more alternating runs of each, with the witness's direct writes. The machine's speed differs between the two series.

| CPU, ms a transaction | 4,000 a second | Closed loop (transactions a second) |
|---|---|---|
| 2ffdb44 | 0.623, 0.610 | 0.137 (12,887), 0.156 (11,073) |
| 3093d75 | 0.294, 0.324 | 0.120 (10,830), 0.105 (12,582) |

**The budget of 0.04 ms is missed.** A message costs under half as much, but up to twice as many arrive.

## Options that were not chosen

| Option | Verdict |
|---|---|
| **One member of two.** The lease names it, and only it and the leader may take over. | It saves 50 to 90 µs and 30% of the CPU, and would reach the double's serial time. But if those two fail together, the third cannot tell a crash from a pause, and must not lead. Timestamps today need the store and any one member, and that promise stays. Any majority rule has the same price. |
| **Paced rounds**, while two or more streams ask for over 4,000 timestamps a second ([patch](../experiments/tsobench/paced-rounds.patch)) | See below. It saves CPU only by making every timestamp later, which slows a lock's holder and any closed loop of short reads. A front end can make that trade itself, with the batch wait of PD's client. |
| **The round's sockets on the loop** | Not built. The counts leave no thread wake-up to remove: 6.3 switches are 4.7 for the round and 1.6 of background work. It would save about six short system calls, and need TLS clients on the loop. |
| **TCP's acknowledgement as the report**, with a member that closes the socket before its term | It needs no process to wake. But any proxy acknowledges for its peer. |
| **TCP timestamps as an outside clock** | The client can be paused too. |
| **A gRPC call** | [Slower than a read version](read-version-for-each-timestamp.md). |

Paced rounds under `freight` on the stand-in, 200,000 rows, three alternating runs of 3 s. Cells are placement's CPU in ms a transaction, and the median run's p50 in ms.

| Interval | 2 front ends, 6,000 a second | 40, 6,000 a second | 2, closed loop | 40, closed loop |
|---|---|---|---|---|
| None | 0.155, 0.156, 0.224; 16.9 | 0.213, 0.204, 0.202; 20.4 | 0.126, 0.103, 0.109 | 0.209, 0.169, 0.166 |
| 1 ms | 0.113, 0.102, 0.106; 17.6 | 0.146, 0.141, 0.138; 21.2 | 0.099, 0.095, 0.093 | 0.144, 0.132, 0.131 |
| 2 ms | 0.094, 0.096, 0.090; 22.6 | 0.133, 0.129, 0.125; 27.2 | 0.095, 0.084, 0.075 | 0.130, 0.136, 0.114 |

A busy front end always has its next request ready. So a faster round gives more rounds, and the leader stays near one core at any load.

## Why it is safe

A member reports the term that it last read from the store, or its own. It does so before that term issues anything, and a restarted member reports nothing until it has read the lease; it uses no disk. So a member that has held a later term never reports an earlier one. If all others report the leader's term after a request has arrived, no later term had started before that request.

| Race | Rule | Test |
|---|---|---|
| A deposed leader with a stopped clock; its successor has restarted | Reports, or the lease's expiry version | `TestDeposedLeaderIssuesNoTimestampAfterHiddenPause`, `TestStreamGetsNoTimestampWithoutAConfirmation` |
| A delayed report or store answer | It resolves only the calls from before its round | `TestDelayedAnswerConfirmsNoLaterCall` |
| A delayed report names the same process in a later term | Each term has its own ID | `TestReportOfALaterTermOfTheSameProcessConfirmsNoEarlierOne` |
| Another member or cluster has taken an address | The identity in the handshake | `TestOnlyTheListedMembersConfirm` |
| A member of 955d00c | Each release refuses the other's preface, and its leader asks the store | `TestRollingUpgradeAndDowngradeFailNoTransaction` |

## Replaced members

That argument took a member for one process. If all three are in a hidden pause and one is replaced, the replacement takes over without ending anyone's reports, and the three old processes then confirm each other. It was found by reading, and reproduced in virtual time for the leader's rounds and the adapters'.

I had written that only a store call for each request would close it. A quorum argument does: **the processes that can confirm must include the one that takes over.**

- The lease lists one *instance* of each member, its roster. A member reports only if it is listed, and reports an ID of the term and the roster together. So equal reports from all names come from exactly the roster, and the protocol is unchanged.
- Only a listed instance may take over. Its own report has expired by then, so the roster can never confirm again.
- The leader copies newly registered instances into the roster at a renewal. It stops accepting the old roster before it sends that commit, and always lists itself.
- An instance is the data directory's inode under the kernel's boot ID. The directory's lock proves that the previous process of that instance has ended, so a restarted process needs no leader to admit it.

A round is unchanged. A renewal reads one more key. `roster_test.go` has a test for each rule and a random search.

| Rejected | Why |
|---|---|
| A replacement waits longer before it leads | The pause has no bound. |
| An ID that is stored in the directory | A restored or reattached disk has it too. |
| The address as proof that the old process is gone | A name can move while the old connections stay. |
| A replacement calls a listed member, which stops reporting | That member can take over itself. |

After a power loss no listed instance exists. Any member may then lead once every member has registered a new instance or has retired. That is the price: two of three no longer suffice after all three have lost power, though etcd and the witnesses already waited for the third.

It also leaves one assumption, which no design without a store call can remove. Three paused processes that are all replaced look exactly like a power loss to the new ones, and like no event at all to the old ones.

## Wrong guesses

- **That the round's goroutine, timers and contexts were the cost.** Removing them gained nothing. Most of the switches were Go's monitor thread, which sleeps in an idle process until any ordinary system call wakes it.
- **That spinning would save the leader's second wake-up.** It was slower, also on an idle machine. The likely cause is that the kernel wakes a member on the writer's own CPU.
- **That the hedge should follow the members' round trip.** One distant member would then set every timestamp's time. The question is when the store would have been faster.
- **That the first tests of the loop tested it.** Their context had a deadline, which sends a stream to gRPC-Go. Two injected bugs survived and showed it.

## What remains

- Three idle members on FoundationDB use about 0.35 cores, measured on a busy machine: 7,400 switches a second for 100 store transactions and etcd's ticks. The monitor threads make 43% of those switches.
- With 40 front ends the loop is about 90% busy, and the median is twice the double's, which has 32 threads.
- While a member is down, each round takes a read version.
