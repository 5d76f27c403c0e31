# Checking histories under faults

The checker and the list of guarantees were written without a part in the system's code.
Unless a run says otherwise, it shared a 32-core machine with other work, at a load average of 40 to 340.

## Design

**Problem.** An hour has millions of commands, and a linearizability search is exponential.

| Option | Verdict |
|---|---|
| Record `freight` and check it afterwards | Not built. It has little contention, one commit mode, and a record that grows without bound. |
| Append-only lists, with a dependency graph | Not built. It ignores the timestamps, which state the claimed order outright. |
| Rounds of five fresh keys, sealed and checked every second | Built. The hour checked 6,643 rounds, and no search timed out. |

An unanswered command can take effect at any later time, so each doubles the search. The search
may apply one only if it changes the state; the others are ordered after the end of the history.

Loopback proxies cannot tell which process dialled, and they acknowledge what they drop. The
suite uses a network namespace for each node and a blackhole rule at the receiver.

## Wrong guesses

- **Without the fence, the late-commit scenario still passed its rounds.** The collection of a revoked
  adapter's commit markers can also make its late commits conflict, so the scenario turns that off. A late
  write is also hidden by the new owner's cache, so the scenario restarts the adapters before it reads back.
  The first mutation run then seemed to hang: it was retrying reads of the corrupted keys.
- **An acknowledged commit timestamp is the stored one.** The hour reported three violations, all about one
  transaction. Its one-phase commit succeeded, the reply was dropped, the region split, and client-go
  repeated it with two phases at a later timestamp. TiKV's source and the model both acknowledge that without a
  change, and all reads were right. The checker now accepts exactly this case; a second author reviewed the change.
- **Recovery ends at the last slow second.** On this machine that measured other jobs: 21 s for an isolated log
  follower whose slowest transaction took 0.7 s. The report now gives the first shortfall and the last apart.

## The defect found

An adapter that reached the store but not placement kept its fence, so nothing failed over. Regions moved
to it waited for a timestamp, and each request that needed a timestamp check waited 2 s. In a partition of
22 s, `freight` stayed below its rate for 24 s and 25 s, and the longest transaction took 25 s.

Giving up the lease was rejected: an adapter cannot tell this from an outage of placement, in which all
would give up. The adapter now passes on only the regions that it cannot serve, placement refuses to move more
to it, and only the first check waits. In two such partitions the longest transaction took 3 s and 4 s.

## Review of the fast paths

Inline execution, the key filter, reader election, bulk windows, the reply budget, the version window and the compaction scheduler were
read against the invariants. None could give a wrong value or lose a write. Two defects were in inline execution, each
shown by a test before its fix:

- **A fair hand-over was dropped.** The grant of a lock ignores its own errors, since the waiter can run again. Inline, any
  store read is such an error, so a row above 4 KiB was released without the grant: two commits, and a gap for a newcomer.
  Such a release now runs again on a worker.
- **One client that stopped reading blocked all writers.** The goroutine that sends replies also released admission
  budget. With it blocked, 800 prewrites of 200 KB held the write budget forever. The commit now releases it.

One race remains, by reading and not by a test. A release that gives up puts its waiter back after its latch is free. A second
release of the same lock in those microseconds wakes nobody, and the waiter retries after its timeout of 1 s.

Passing tests said little about the new code until its statement counts were read:

| Path | History scenarios | Differential test, 60,000 commands | Insert scenario, added |
|---|---|---|---|
| Inline write | 14,963 | 5,802 | not counted |
| Key proved absent or possibly present by a segment | 44,782 | 41,637 | 78,932 |
| Segment loaded; of those, beside another segment | 98; 0 | 354; 0 | 72; at least 42 |
| Segment cut short by its byte limit | at most 15 | 0 | at least 59 |
| Key published during a load | 12 | 348 | 1,506 |
| Segment overflowed | 0 | 9 | 3 |
| Segment passed through a split | 0 | 207 | 52 |
| Reader elected | 0 | 0 | not counted |

Two alarms were false:

- 48 `kvbridge replay` processes on one cluster gave a mismatch within 200,000 commands. Each process starts at the same
  logical offset, so two can share a start timestamp, and the status cache takes one's prewrite for a retry. The model gives
  the cluster's answer when the request is marked as a retry, and the seed passes when the replayers share a process.
- The race detector fails the scenarios. client-go gives one `ResolveLock` response to all callers whose requests it has
  collapsed, and then edits the regions in it. No report had a server's frame in either access.

## Runs

No run had a wrong answer, and `kvbridge check` found no problem after any. *Failed* counts the workloads' transactions.

| Run | Commit | Faults | Commits | Failed |
|---|---|---|---|---|
| All faults for 66 minutes, 500/s; 333,376 recorded transactions | 179d3da | 339 | 1,817,775 | 205 |
| All faults for 37 minutes, 300/s, after the fix and the checker's correction | 146fe20 | 210 | 635,737 | 0 |
| `combine` and `cut-clients` for 10 minutes, 200/s | 6b5450a | 76 | 121,672 | 0 |
| Kills, pauses and partitions of 5 s, 1,600/s | a835d14 | 22 | 372,541 | 0 |
| Pauses and partitions of 22 s, 4 s apart, 1,000/s on 30,000 rows | 179d3da | 17 | 517,419 | 1,663 |
| FoundationDB, each fault once, with its own processes, 300/s | shortly after 179d3da | 37 | 116,072 | 0 |
| FoundationDB's log and master killed and frozen for 25 s, 200/s | b0359b7 | 4 | 41,361 | 0 |
| Final check, stand-in: each fault once, 1,000/s; 67,688 recorded transactions | a88d137 | 55 | 440,920 | 0 |
| Final check, FoundationDB: each fault once, 500/s; 40,499 recorded transactions | a88d137 | 39 | 187,026 | 0 |
| Mixed faults for 8 minutes, 2,000/s on 500,000 rows, on a nearly idle machine; 80,228 recorded transactions | be81aea | 44 | 970,509 | 0 |
| All faults for 62 minutes, 500/s, alone on a machine; 538,310 recorded transactions | before baa8b16 | 345 | 1,816,340 | 0 |
| The same on a second machine; 508,879 recorded transactions | before baa8b16 | 356 | 1,817,769 | 0 |
| FoundationDB, all faults and partitions for 21 minutes, 500/s; 75,550 recorded transactions | dbc6f56 | 123 | 606,025 | 0 |

Before the final check the documents were searched again for promises. Two were added to
`docs/guarantees.md`: rolling restarts, and store errors that never reach a client.

With the adapters killed in turn, beside `freight` and the history checker:

| Workload | Kills | Failed |
|---|---|---|
| 200 MB transaction: optimistic, pessimistic, pipelined, and with 6 MB rows | 11 in each run | 0 |
| Locks held for 10 minutes (kills, pauses and partitions in the first five) | 14 | 0 |
| Long scan | 16 | 0 |
| Hot row, fair and normal, and hot account, with 200 waiters | 3 in each run | 0 |
| Hot row, fair, 2,000 waiters | 3 | 0 |
| Hot row, normal, 2,000 waiters | 3; 5 | 1,409; 986 |
| Hot account, 2,000 waiters (the second run beside the hot row) | 3; 5 | 1,504; 2,215 |
| Storm of 200,000 locks, 400 readers | 3 | 0 |
| Storm of 1 million locks, 2,000 readers | 1; 3; 22 | 200; 6; 1,268 |
| At 7e57e70 and a load average of 15 to 60: hot row, fair and normal, and hot account with 2,000 waiters; storm of 1 million locks | 3 in each run | 0 |

The runs with failures had a load average of about 200 or more.

### The failed transactions

The logged errors are lock wait timeouts, apart from two undetermined commits in the storm with 22 kills. The
log keeps twelve of each kind. The evidence points at starved processes, not at a stuck lock:

- The hour's 205 fell within about two minutes, at a load average of 270 to 340, under seven unrelated faults.
- In one run at 1,000/s on 30,000 rows and a load average of 190, the longest latency grew from the first second, 48 s before any fault.
- During a storm, samples of the wait-for graph showed new holders of the busiest rows every 1.5 s, no cycle, and chains of at most four.
- The hot rows changed hands 5 to 20 times a second, so 2,000 waiters cannot be served within 50 s.
- The 22 s faults came too close together: client-go stalls for 13 s at each, and the backlog never drained. That run also had the defect above.
- On the quieter machine the same runs with three kills failed nothing, and the rows changed hands 45 to 277 times a
  second. Main had moved on too, so the machine is not the only difference.

That is an explanation and not a pass. At a load average of about 30, the hot account and the normal-mode hot row
with 2,000 waiters and the storm of 1 million locks then each ran once with two adapter kills, beside 500/s on
200,000 rows, with no failed transaction and no violation. The two later hours, each alone on a machine, failed nothing.

At 1,600/s with a split and a move every second and no fault, nothing failed in 40 s, and p99 was 351 ms at a
load average of 100. That says nothing about the target of 50 ms.

### The check of the fast paths

At dbc6f56 all twelve injected bugs were found, and the three FoundationDB test packages passed, with each of the eight
killed or frozen log and master runs free of errors. The replay compared 10,586,134 commands on two stand-in clusters (8.6 and
2.0 million), whose adapters loaded 41,571 filter segments and proved 2.1 million keys absent. It abandoned 849 sections, 2.4%.

Six stress workloads ran with adapter kills; `docs/fault-testing.md` has the table. One failed. The hot account, seed
202422645, had 987 lock wait timeouts while the replay and the FoundationDB suite held the load average at 66. The row changed hands
11 to 47 times a second, apart from the kills and one stall of about 3 s when the timeouts began. That stall matches a lock's TTL and was not traced. The same seed alone on the machine passed, at 50 a
second and a longest transaction of 39 s. So the machine's load decided the first run, and the second has a margin of only a fifth.
The hot row shows where some of the time goes: 20 a second inside the suite at a load average of 66, and 152 at one of 50 without the suite's
`freight`, history checker, splits, moves and kills. Which of those costs most was not measured.

## A simulated crash that rolled back a commit

Two hours ran on dbc6f56, each alone on a machine: 348 faults with no finding, and 354 faults with two violations and no failed transaction. Both violations concern one pipelined transaction, whose primary key was committed and one of whose secondary keys ended rolled back.

The record shows the sequence. The commit of the primary key was applied, and client-go retried it. The retry met a split. The next retry met the simulated crash, which answers with a forged key error. A key error means "not applied", so client-go cleaned up. For other transactions the crash swallows that clean-up, but a pipelined one uses region-wide `ResolveLock` commands without a commit timestamp, and those reached the adapters. They rolled back the remaining lock, as TiKV does. Both status checks in the record had answered "committed".

A real crash sends nothing, and a real server gives no key error for a committed primary key. Blocking `ResolveLock` would also block other clients' resolutions, so a pipelined client now crashes only before its commit is first sent. No check changed, and an independent review confirmed the cause and the change. A pipelined client still cleans up after a simulated crash, so abandoned pipelined locks get little coverage. The hour was not repeated after this change.

## The check of commit 8376393

### Review

| Change | Question | Finding, by reading |
|---|---|---|
| Status checks without the latch | Can a lock and records from different instants give an answer that never held? | No. Only an own lock or a final record is used. `max_ts` is raised before the lock is read, so a racing prewrite either sees it or blocks the check with its mark. |
| Garbage collection reuses its search page | Can the page be stale under the latch? | No. The version is taken before the search, every record change raises its stripe's version before its latch is free, and a range deletion changes the epoch. The page's last key is read again. |
| Disk reserve | Can a refused commit be applied, or a lease starve? | No. The refusal precedes the proposal, and immediate commits are exempt. |
| Neighboring regions load together | Can one open without the fence, or before the timestamp sync? | No. It passes the same checks as a request. |

A thirteenth injected bug lets the unlatched check report a push without writing it. The checker finds it within seconds, so its
scenarios do reach the new path. At first the bug seemed to go unfound: on two cores the mutation test's child waited for the
core reservation that its parent held. The reuse of the search page has no injected bug.

### Runs

| Promise | Run that checked it |
|---|---|
| Durability, exact reads, one final state, snapshot isolation, increasing timestamps, "not applied", durable locks | The history checker in both fault suites and on separate machines; the load's final check |
| The model's answers | Replay on both stores; linearizability in each history |
| Fencing, `max_ts` after a move, empty and old disks, rolling restarts, no failed transaction | Both fault suites |
| Garbage collection changes no read | Both suites, the replay in memory, and 40 minutes at 15,000/s |
| Power loss | Unsynced writes discarded on a storage machine, the placement leader, the log leader and then all log machines |
| A nearly full disk slows writes before it fills | Unplanned; see below |
| Large commands, 2,000 waiters, lock storms, reply limits, TLS, redaction, formats, clock steps | Not run here. Their tests are named in `docs/guarantees.md`. |

| Run | Faults | Commits | Recorded transactions | Failed |
|---|---|---|---|---|
| Stand-in, every fault, 61 minutes | 351 | 1,817,138 | 557,324 | 0 |
| FoundationDB, all faults and partitions for 15 minutes, 500/s | 86 | 453,516 | 63,178 | 0 |
| Separate machines, 30 minutes at 15,000/s | 0 | 26,997,755 | | 0 |
| Then kills and partitions, 7 minutes | 9 | 6.3 million | 22,466 | **457** |
| Then power loss, 200 s | 5 | 3.0 million | 9,447 | **299**, and 18,106 not started |

In the hour, the longest transaction took 15 to 18 s during four faults whose other occurrences cost far less; that was not traced.
No run had a violation, and none was repeated. The FoundationDB suite needed a second start, before any load: its namespace
inherited `arp_ignore=1`, so no node reached the store's address on the loopback interface.

### A queue that never drained

All 72 logged errors are lock wait timeouts of `bill`. The evidence points at one saturated account, not at a stuck lock:

- Zipf 0.6 over 4 million accounts gives the busiest 5.5 of the 6,000 requests a second. The median `bill` took 181 ms. In the
  30 minutes the row kept up, but 317 of the 1,800 seconds had a transaction of over 1 s.
- The first series added the history checker's splits and a storage node that copied shards. A store commit went from 13 ms to
  between 15 and 20 ms, and the longest latency reached 5 s before the first fault. It grew steadily, by 3 to 5 s more at the two
  longest outages, and reached 50 s after 150 s. In the second series it was 12 s before the first fault.
- `kvbridge status` showed one hot key, an account, and its holder had started 40 s earlier. One adapter had about 290 waiters, which is 50 s of arrivals.
- For 200 s after the last fault, with commits back at 11 to 14 ms, 1.3 transactions a second still failed. So the row changed hands about 4.2 times a second.
- When the load stopped, the queue drained at about 17 a second.

So the row seems slower with a queue than without. A likely cause is that each waiter gets the lock with a conflict and repeats its
statement while it holds it, which adds a timestamp and a lock request to each hand-over. That was not traced. The guess that 40 million
rows leave enough margin was wrong; the account is above the limit, and the promise of no failed transaction does not hold there.

### One small disk

The ninth storage node had 8 GiB, so that power loss could discard its writes. Balancing gave it 74 shards in ten minutes. The log leader
then limited commits four times; three fell in the run and cut the rate to about 3,500 a second for 5 to 9 s. The other disks had over four
reserves free, and this one 2.8 shortly afterwards. It never filled, as promised. But a node accepts shards until three reserves are left, and inserts and
one compaction then take it below two before the drain frees anything. This, with the loss of all log nodes, left the backlog of the second series.

### Commit 1701772

It retries a bulk commit at default priority. By reading, the fence and the marker still apply to every attempt, and the disk limit covers both priorities.
The suite ran on it for 8 minutes on each store, which is too short to draw every fault: 48 faults and 243,349 commits on the stand-in, 47 and 242,981 on
FoundationDB, with no failed transaction and no violation. These runs do not provoke the long delay of batch priority that the commit addresses.
