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
`docs/reference/guarantees.md`: rolling restarts, and store errors that never reach a client.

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

Six stress workloads ran with adapter kills; [the table](#figures-that-this-check-replaced-in-the-docs) is below. One failed. The hot account, seed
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
| Large commands, 2,000 waiters, lock storms, reply limits, TLS, redaction, formats, clock steps | Not run here. Their tests are named in `docs/reference/guarantees.md`. |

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

The guess was that any queue slows the row, because each waiter repeats its statement while it holds the lock.
[A trace of the hand-over](lock-waits.md#hand-over-at-a-round-trip-of-27-ms) refuted it: the row changed hands 12.2 times a second with 3 waiters
and 12.7 with 400, and the repeat sends no lock request. Only after a wait of 20 s does client-go add one, which costs 14%.

So the row was offered more than its serial capacity, and nothing suggests a stuck lock. But it was not above that capacity all along: the same cluster
and load had failed nothing for 30 minutes, with about 6 hand-overs a second possible against 5.5 requests. Slower store commits used up that reserve, outages
lengthened the queue, and waits above 20 s then kept it long. That predicts about 5.2 a second after the last fault, not the 4.2 inferred above. The trace ran on one machine at
2,000/s and does not explain the rest. The guess that 40 million rows leave enough margin was wrong, and the promise of no failed transaction does not hold there.

### One small disk

The ninth storage node had 8 GiB, so that power loss could discard its writes. Balancing gave it 74 shards in ten minutes. The log leader
then limited commits four times; three fell in the run and cut the rate to about 3,500 a second for 5 to 9 s. The other disks had over four
reserves free, and this one 2.8 shortly afterwards. It never filled, as promised. But a node accepts shards until three reserves are left, and inserts and
one compaction then take it below two before the drain frees anything. This, with the loss of all log nodes, left the backlog of the second series.

### Commit 1701772

It retries a bulk commit at default priority. By reading, the fence and the marker still apply to every attempt, and the disk limit covers both priorities.
The suite ran on it for 8 minutes on each store, which is too short to draw every fault: 48 faults and 243,349 commits on the stand-in, 47 and 242,981 on
FoundationDB, with no failed transaction and no violation. These runs do not provoke the long delay of batch priority that the commit addresses.

## The failure of `TestShortFaultSuite`

The test had failed once without an explanation. Its command, at 100/s on 5,000 rows, was repeated with less and less CPU. No run had a violation.

| CPU | Runs | Failed transactions | Median latency of a segment |
|---|---|---|---|
| Two cores; 9 of the runs beside two busy loops | 18 | 0 | 0.06 to 0.5 s |
| Two suites on the same two cores | 2 | 0; 8 lock wait timeouts of `bill` | 0.7 to 10 s |
| One core | 2 | 284; 409 | 1.4 to 13 s |

The outputs support CPU starvation as the cause of these failures. Latency and failures rise as CPU falls. In the failing segment of the shared run even `track`, which
takes no lock, had a median of 1.6 s, and 84 of the 100 offered transactions a second committed. An idle local cluster already uses 0.47 cores. The first run on one core also has
`TxnLockNotFound` and `PessimisticLockNotFound`, which are the right answers once a lock has expired and been resolved, and an undetermined commit. This reproduces a failure of the
command; it cannot prove that the original failure had the same cause.

## The check of commit 0c77dec

### Review

| Change since 1701772 | Question | Finding |
|---|---|---|
| The probe seeks with a limit | Can it call a stored key absent? | No. Only an equal key counts as found, and a step that misses falls back to a seek. Pebble skips that seek only for a key between the last sought key and its position, and copies the sought key, so the reused buffer is safe. |
| A reader keeps using an open probe | Can it see another state than a lookup? | The iterator opens after the generations are loaded and closes with the request, and the version is checked afterwards, as before. |
| The clear's iterator is bounded and opens late | Can it miss a key? | No. `diskMutex` excludes other writers, and the batch is not yet applied. |
| Cache removal, discarded wake-ups, the warning | Does behaviour change? | Only by the warning. |

The probe's own test has keys of one length and no range tombstones. A scratch test added keys that are prefixes of each other, the empty key, zero bytes, range tombstones,
64-byte blocks, compactions and backward jumps. Its 9 million probes and 11,108 clears, some of them empty, agreed with a map.

### Does each rule against a race have a test?

Each of 26 overlays removed one rule. The deterministic tests caught 24, two of them by hanging until their timeout. All pass on the unchanged code.

| Rule removed | Failing test |
|---|---|
| The pending mark; a read raises `max_ts` | `TestReadsWaitForPendingWrite`; a timeout |
| `max_ts` is read and the mark set in one step | **None.** Added: `TestMarkPendingReadsMaxTSUnderRangeMutex` |
| The conflict on the marker; reading it; a drain waits for it | `TestLateCommitCannotOverwriteNewerWrite`; `TestLostReplyIsSettledWithoutSecondCommit`; `TestUnsettledCommitIsUnknownAndHoldsLatchesAndDrain` |
| A stale fill is discarded | `TestStaleCacheFillIsDiscarded` |
| The cache is published before a lock is removed | **Only the random** `TestFilterNeverHidesKey`. Added: `TestLockIsRemovedAfterCachePublication` |
| A lease runs from the send; revocation conflicts with a heartbeat | `TestLeaseRunsFromBeforeItsHeartbeatWasSent`; `TestLateHeartbeatDefeatsRevocationInFlight` |
| Revocation waits for the lease, and for the margin; the successor fetches `max_ts` | `TestLeaseEndsBeforeTheFenceIsRevoked`, twice; `TestNewOwnerWaitsForTimestampTakenAfterHandOver` |
| An answer rechecks the lease; and the range | A timeout; `TestReadPausedAcrossRegionTransferIsRefused` |
| A new owner raises its read version, drops the cache, reloads locks | `TestReturningRegionSeesOtherOwnersWrites`, three times |
| A merge needs one owner; a split finishes intents; a move drains | `TestMergeNeedsOneOwner`; `TestSplitFinishesInterruptedCommandFirst`; `TestHandOverWaitsForWriteInFlight` |
| Chunk ids are unique | `TestReadRepeatsWhenValueIsReplaced` |
| Publication deletes the staging record; only a revoked writer is collected, from a read after its revocation | `TestCollectionSparesValuePublishedJustBeforeRevocation`, three times |
| The timestamp bound is at most 1 s ahead | `TestFailoverDoesNotExpireLiveLock` |

Both added tests fail under their overlays. No overlay delayed only the read version, or released latches before a commit was settled.

### Runs

`separate-machines-stand-in.md` and [a later section](#figures-of-0c77dec-that-this-check-replaced) have the figures. No run had a violation or a mismatch, and no run that failed on its own was repeated.

| Promise | Run that checked it |
|---|---|
| Durability, exact reads, one final state, snapshot isolation, increasing timestamps, "not applied" | The history checker in every suite and on separate machines; the load's final check |
| The model's answers | 2.85 million replayed commands; linearizability in each history; 13 of 13 injected bugs found |
| Stale routing, fencing, empty and old disks, rolling restarts, garbage collection | The two suites of 30 minutes |
| 200 MB commits, locks held for minutes, 2,000 waiters, crashed clients' locks | Seven runs under faults on each store |
| Power loss | Each role, and all log nodes, on separate machines |
| No failed transaction | Held in both suites and 13 of the 14 other local runs. **Not held** on FoundationDB's hot account and on separate machines. |
| Reply limits, TLS, redaction, formats, clock steps, full disks, the pessimistic 200 MB transaction | Not run here |

- **The hot account on FoundationDB** (seed 2250063034, load average 35) failed 990 transactions, 817 of them in the 51st second. It changed hands 30 to 32 times a
  second before the first kill, so 2,000 waiters needed over 60 s in any case. It stopped only at the three kills, and fell to about 16 a second after the timeouts began.
- **Separate machines.** The design was fixed beforehand: three tenths of the 32-core configuration, with the same rate for each adapter and storage core. That configuration was known to be
  at the edge of capacity, and machines of two cores left the tunnel too little. That was a mistake in the design, so the run tests answers under faults in overload, and not availability.
  It does confirm that [lasting overload](lock-waits.md#lasting-overload) reaches the lock wait timeout, even when the cluster carries 86% of the offered rate.
- **The local machine was overcommitted.** Five clusters at once gave a load average of 70, and four gave up to 104. A replay (after 254,033 agreeing commands) and FoundationDB's `long-locks` were
  stopped to lower it, and started afresh later. It stayed between 40 and 62 for most of the next 20 minutes.
- **The stand-in's `long-locks` run was cut short by a mistake.** Its data directory was deleted after the first segment's report and `kvbridge check`, while a second segment had begun. Only the first counts.
- The long transactions of the suites, up to 24 s, are listed under the fault during which they end. The first of each series above 12.5 s had begun during a crash of all processes or a
  fault of FoundationDB's log or commit proxy.

### Figures that this check replaced in the docs

At 8376393 the replay compared 4,298,350 commands on the stand-in, 1,332,451 on FoundationDB and 1,011,946 in memory, without a mismatch.

With the adapters killed in turn (`--faults kill/adapter --fault-hold 1500ms`), on one 32-core virtual machine, on commit `dbc6f56`:

| Workload beside `freight` | Load average | Kills | Failed |
|---|---|---|---|
| 200 MB transaction, optimistic | about 55 | 12 | 0 |
| 200 MB transaction, pipelined | 11 | 13 | 0 |
| 1 million expired locks, 2,000 readers | 67 | 3 | 0 |
| Hot row, 2,000 fair waiters | 66 | 3 | 0 |
| Hot row, 2,000 normal waiters | 10 | 3 | 0 |
| Hot account, 2,000 waiters | 66 | 3 | **987** lock wait timeouts |
| The same seed, with nothing else on the machine | 26 | 3 | 0 |

Median and maximum recovery over 12 to 14 faults each, on the stand-in at 67b1d8f:

| Target | Takeover after a kill | Rate after a kill | frozen | isolated | cut off from the store |
|---|---|---|---|---|---|
| Adapter | 1.4 s, 1.5 s | 1.0 s, 1.5 s | 4.9 s, 6.8 s | 3.9 s, 4.4 s | 1.8 s, 2.5 s |
| Placement leader | 1.3 s, 1.3 s | 1.2 s, 1.5 s | 2.9 s, 4.3 s | 3.2 s, 3.8 s | 2.9 s, 3.3 s |
| Log leader | 0.7 s, 1.3 s | 0.5 s, 1.1 s | 0.4 s, 2.3 s | 0.5 s, 1.3 s | |
| Log or placement follower, storage node | | no drop | no drop | no drop | |

On FoundationDB with 12 local processes, over three or four faults each, at a load average of 18 to 72:

| Process | Rate after a kill | frozen for 1 to 8 s |
|---|---|---|
| Master | 2.0 s, 5.4 s | 4.3 s, 5.5 s |
| Log | 5.2 s, 5.4 s | 2.3 s, 5.0 s |
| Commit proxy | 3.8 s, 5.5 s | |
| Storage | no drop | no drop |
| Cluster controller | no drop | |

## Replacing the overloaded run on separate machines

### Was the first run wrong?

Yes, as a test of "single faults fail no transaction at a rate that the cluster can carry". Its first fault came after 64 s. Until then it committed 3,780 of 4,500 a second (3,880 after the
warm-up), and the median latency rose from 0.1 s to 9.7 s. The first failure came in the 66th second, after a wait of 50 s. It remains a valid measurement of overload.

Each adapter got 0.68 cores, or 0.53 ms a transaction. Inside the guest, its machine was 1.3 of 2 cores busy, and lost another 0.1 to 0.2 to other tenants. The adapter was confined to one core, which the tunnel could also use.
The replacement changes both the size and the confinement, so it does not show which of them was the limit.

That run had scaled the 32-core goal to three tenths: 1,500 transactions a second for each adapter core, 900 for each storage core, and 2.7 requests a second for the busiest account, against 2.5.

### Is the replacement as strict?

It was reviewed and fixed before any result, and ran once. Rows, rate, front ends, garbage collection, the history checker, the kinds of fault and the pass criteria are the same.
The first run's collection flags and fault targets were inferred from its metrics and logs.

| | First run | Replacement | Effect |
|---|---|---|---|
| Server cores | 14, confined; tunnels could use 14 more | 34, tunnels included | **Less strict.** Some reserve is the promise's premise, but this is far more than the least that carries the rate. |
| Length | 560 s | 328 s | **Less strict** for slow effects. It still recorded more history: 25,218 transactions against 18,919. |
| Time between faults | 30 s | 22 s | Stricter: 12 s to drain after a partition, not 20 s. |
| Load after the last fault | 86 s | 20 s | **Less strict**: a new queue cannot reach the timeout of 50 s. Hence the second amendment. |
| The partition of one machine of each role | The placement leader and a log follower | Both leaders | Stricter. |

The review amended the proposal in three ways:

1. The run counts only if it carries 95% of the rate in the 12 s before the first fault, and overall. It carried 4,497 and 4,501 a second.
2. No transaction that ends in the last 10 s may take over 5 s, so that the short run hides no queue. The longest took 0.33 s.
3. The load machine that also runs the history checker got five cores, not four. It had used 3.2 cores in the overloaded run, and used 3.6 now.

The power losses of the adapter and the storage node came before those of the leaders, which left time to identify the new leaders. The logs confirm that each fault of a leader hit the leader.
A killed node was restarted after about 7 s, against 5 s before.

### Result

It passed, with seeds 2687920715 and 441460134: 1,475,843 commits, no failed or unstarted transaction, no violation and no problem. All 11 rounds of garbage collection succeeded. Over the measured 308 s,
faults included, p50 was 82 ms and p99 4.6 s. Two processes imported the rows in 96 s, and the load began 31 s later.

| Second | Fault | Recovery | End of the first dip | Lowest second | Longest transaction |
|---|---|---|---|---|---|
| 22 | Placement leader cut off | 2.9 s | 2.9 s | 0 | 4.8 s |
| 44 | Log leader cut off | 10.9 s | 0.9 s | 3,413 | 1.0 s |
| 66 | Adapter cut off | 3.9 s | 3.9 s | 0 | 7.3 s |
| 88 | Storage node cut off | no dip | | 4,341 | 0.4 s |
| 110 | Both leaders, an adapter and a storage node cut off | 15.9 s | 4.9 s | 0 | 9.5 s |
| 132 | Power loss of an adapter | 0.9 s | 0.9 s | 667 | 2.4 s |
| 154 | Power loss of a storage node | no dip | | 4,334 | 0.4 s |
| 176 | Power loss of the placement leader | 0.9 s | 0.9 s | 384 | 2.6 s |
| 198 | Power loss of the log leader | 0.9 s | 0.9 s | 3,946 | 1.0 s |
| 220 | Power loss of all log nodes | 5.9 s | 5.9 s | 0 | 8.2 s |
| 242 | Placement leader killed | 1.5 s | 1.5 s | 101 | 2.7 s |
| 264 | Log leader killed | 7.4 s | 0.4 s | 3,306 | 1.1 s |
| 286 | Adapter killed | 1.7 s | 1.7 s | 2,276 | 2.5 s |
| 308 | Storage node killed | no dip | | 4,322 | 0.4 s |

- **The return of a log node can stall commits.** The second in which the partition healed committed 3,926 transactions, and the second in which the killed node listened again 3,306. The next seconds made up
  for both, with transactions of up to 0.8 s and 1.1 s. There was no election. The return after the power loss, with less to catch up, caused no such dip. The series on `8376393` also dipped when its killed log node returned.
  [log-node-return.md](log-node-return.md) has the two causes, found later. By the strict definition both faults miss the goal of 3 s.
- The later dip of the group's partition, to 3,860, fell in the second in which placement began to balance 15 regions, 5 s after the partition healed.
- In that partition the new placement leader took over after 3.5 s, and failed the adapter over after 5.0 s. The partition itself took up to 0.8 s to reach all machines. Alone, the two took 1.3 s and 1.4 s.
- Before the first fault each adapter used 1.0 to 1.2 cores, each storage node 0.6 to 0.8, the log leader 0.4 and the placement leader 0.3. Other tenants took up to 0.36 cores of a machine.
- Not run: frozen processes, empty or old disks, clock steps and FoundationDB on separate machines, and any rate near this cluster's capacity.

## The check of commit e7d9c69

### Review

| Change since 0c77dec | Question | Finding, by reading |
|---|---|---|
| A storage node probes its preferred log node beside the stream | Can it skip or repeat an entry? | No. One stream runs at a time, each subscribes from the applied index, and `checkLastEntry` is unchanged. The probe selects only an address. |
| | Can it leak a goroutine, or read a nil map? | No. The loop receives from the selector after every stream, and a probe needs a preferred address, hence a map. |
| | Can it keep returning to a stale follower? | Only until another stream has delivered one entry, since an equal version counts as up to date. If the next member is also unreachable from that storage node, the probe returns it to the stale one before it tries the third. That takes two faults, and costs only time. |
| `applied_version` in discovery | Do releases mix? | Yes. An old node ignores the field, and a missing one reads as behind. |
| Raft's window is 4 MiB | Does a commit of 10 MB pass? | Yes. Raft sends a message while the window is not yet full. |

**`TestCommitsAreDelayedByPriorityWhenLogIsFull` (cb32dcc) is as strict as before.** Its assertions on the three priorities are unchanged, and the throttling must now begin with the first commit above the bound,
where the loop accepted any later one. It passed 20 of 20 runs. Five overlays each failed three of three: no bound, a doubled bound, batch priority not delayed, default priority not delayed, and retained bytes not summed.

### Promises

| Promise | Run that checked it | Result |
|---|---|---|
| Durability, exact reads, one final state, snapshot isolation, increasing timestamps, "not applied" | The history checker in every run; the load's final check | Held |
| The model's answers | 641,658 replayed commands; linearizability in each history; 13 of 13 injected bugs found | Held |
| Stale routing, fencing, empty and old disks, garbage collection; any one store process killed, frozen or cut off | The three suites | Held |
| A release opens earlier data; a rolling restart fails nothing | The upgrade from 0c77dec | Held |
| Power loss | Each role, and all log nodes, on separate machines | Held |
| A storage node leaves a silent or stale log node | The suite with five storage nodes; four partitions of a follower on separate machines | Held |
| 200 MB commits are atomic; locks last minutes; a fair waiter on the account is not overtaken | The stress runs | Held |
| No failed transaction | All | **Not held** in four runs on FoundationDB; the hot account exceeded 50 s on both stores |
| Expired locks stall nobody for long | The lock storms, on six cores | **Not held** on FoundationDB; 93 s on the stand-in |
| Long locks on FoundationDB, the pessimistic 200 MB transaction, reply limits, TLS, redaction, clock steps, full disks, FoundationDB on separate machines | Not run | |

### The machine

For the first half hour the host withheld about 55% of all CPU time, and the load average was 47 to 96, against an intended limit of 40. A run of the unit tests and a rehearsal for the separate machines overlapped the first four minutes. The first guess was a cap of ten cores. It was wrong: a busy loop
got 96% of its core while the other cores showed that steal, so the delay is in waking an idle core. Later runs were confined to 6 or 12 cores to keep those awake and the load average down, and the replays were shortened to fit the hour.

**That confinement was a mistake for the stress runs.** The steal had mostly ended when they began, the previous check had given them 10 to 23 cores, and six cores did not carry FoundationDB's twelve processes, the cluster and the clients.
The hot rows were meant to run alone, but each ran beside a large transaction or a lock storm. The failures stand. Where no control is listed below, starvation is an explanation that this check did not prove.

The stand-in's suites and stress runs, and the separate machines, used a build without cgo. The upgrade, the replays and FoundationDB used one with it.

### The failures

| Run | Seed | Steal; load average | Evidence |
|---|---|---|---|
| FoundationDB's suite, 175 failed | 1360348422 | about 55%; 60 to 85 | It began with a crash of all processes and a kill of FoundationDB's log. The longest latency then rose steadily to 50 s while the rate held, as on a saturated row. `bill`'s median was 670 ms, against 75 to 285 ms on 0c77dec. The next two segments, at 534 and 506 ms, failed nothing. |
| FoundationDB's lock storm, 439 failed | 1478327184 | 0 to 1%; about 28 | Its six cores were saturated, and `freight`'s median was 1.5 s. After the first 20 s the readers completed 510 reads. The timeout of 300 s for the whole command then cancelled 1,954 reads; the report's 2,396 errors include them. |
| FoundationDB's optimistic 200 MB transaction, 2 failed | 3833802889 | 0 to 1%; 30 to 43 | Both are `bill`, whose median was 993 ms. |
| FoundationDB's normal hot row, 190 failed | 1322136513 | 0 to 2%; 31 to 41 | 15 hand-overs a second. On 0c77dec it had passed by 2 s, at 31. |
| FoundationDB's hot account, status 3 | 992000201 | 0 to 1%; about 30 | The [known limit](hot-account-on-foundationdb.md). No second had over 32 hand-overs. |
| The stand-in's hot account, status 3 | 1773523915 | 0 to 22%; about 30 | 30 to 43 hand-overs a second before the first kill, 10 to 26 for 45 s beside the other run's 200 MB transaction, and then 47 to 71. |

One control of the last row had the same seed, and ran alone on 23 cores at a steal of 2 to 7%. It met every limit, with a longest wait of 43.6 s and 42 hand-overs a second.

Three of FoundationDB's runs had the same kind of control, at a steal of 0 to 13%. The lock storm passed in 125 s, and the 200 MB transaction in 24 s. The normal hot row failed again, with 65 timeouts
at 26 hand-overs a second, so the confinement does not explain it. It was not profiled.

To look for a regression behind the stand-in's failure, `hot-account` with 20 waiters ran alternately on both commits, for 7 s each and beside the lock storm: 69, 98 and 97 a second on 0c77dec, and 104, 117 and 72 on e7d9c69.
That shows none, within a wide spread. FoundationDB's rates fell as much as the stand-in's, with unchanged server code.

In the stand-in's suite with five storage nodes (seed 606306133), the transactions above 12 s, of up to 19 s, all followed a crash of all processes, three faults at once, or an adapter cut off from its clients. The table of the suite lists some under the next fault.

### Separate machines

The design and the criteria were fixed before the run, which ran once: no failed or unstarted transaction, no violation, no problem, 95% of the rate in the 12 s before the first fault and overall, and no transaction above 5 s in the last 10 s.
It passed with seeds 384307221 and 1006471626, at 298 a second in both intervals, and with 0.6 s at the end. It has a fifteenth of the earlier run's rate and a sixtieth of its rows.

The criteria overlooked that arrivals are random. `bench/recovery.py` reports 11 to 42 s for ten of the twelve faults, from single seconds of 246 to 269 commits; the 21 s before the first fault had one too, its first. The threshold of 80% in `separate-machines-stand-in.md` was chosen
afterwards, and is no pass criterion. The second in which the killed log leader restarted had 246 commits and a transaction of 1.1 s. That may be the remaining cost of its catch-up, or the start of a process on the placement leader's only core; it was not traced.

### Figures of 0c77dec that this check replaced

| `--fault-duration 30m`, load average up to 104 | Faults | Commits | Recorded transactions | Failed |
|---|---|---|---|---|
| Stand-in, every fault | 179 | 908,079 | 246,936 | 0 |
| FoundationDB 7.4.11, every fault with partitions; 37 faults killed or froze its own processes | 179 | 908,637 | 129,901 | 0 |

The other workloads ran once each beside `freight` on 200,000 rows, with `--faults kill/adapter --fault-hold 1500ms`, at a load average of 30 to 57. Large transactions had `--fault-gap 500ms --fault-duration 30s`, and the others `--fault-duration 25s`.

| Workload | Stand-in: kills | Failed | Time or rate | FoundationDB: kills | Failed | Time or rate |
|---|---|---|---|---|---|---|
| 200 MB transaction, optimistic: statements and commit | 13 | 0 | 20 s | 11 | 0 | 40 s |
| The same, pipelined | 13 | 0 | 7 s | 11 | 0 | 36 s |
| 1 million expired locks, 2,000 readers: resolution | 3 | 0 | 17 s | 3 | 0 | 100 s |
| Hot row, 2,000 fair waiters | 3 | 0 | 269/s | 3 | 0 | 108/s |
| Hot row, 2,000 normal waiters | 3 | 0 | 79/s | 3 | 0 | 31/s |
| Hot account, 2,000 waiters | 3 | 0 | 54/s | 3 | **990** | 22/s |

Below 40 hand-overs a second, 2,000 waiters can exceed the [50 s lock wait timeout](../docs/reference/guarantees.md#what-is-not-guaranteed). On FoundationDB the hot account made at most 32, before the first kill too, and its logged errors are all such timeouts. The normal waiters there passed narrowly: the longest transaction took 47.7 s.

`long-locks` held the locks of 32 transactions for ten minutes and committed them all, on each store. In the first five minutes adapters were killed, frozen and isolated, and the placement leader was killed: 29 faults on the stand-in and 34 on FoundationDB. The stand-in's run has no final verdict of the history checker, which had logged no violation.

Recovery on the stand-in with three storage nodes, median and maximum:

| Target | Takeover after a kill | Rate after a kill | frozen | isolated | cut off from the store |
|---|---|---|---|---|---|
| Adapter | 1.3 s, 1.4 s | 1.1 s, 1.3 s | 3.3 s, 7.6 s | 3.5 s, 3.6 s | 2.0 s, 2.1 s |
| Placement leader | 1.4 s, 1.4 s | 1.5 s, 2.1 s | 3.0 s, 3.3 s | 1.7 s, 3.3 s | 2.9 s, 3.0 s |
| Log leader | 0.6 s, 0.6 s | no drop, 0.4 s | 0.4 s, 0.5 s | 0.4 s, 0.8 s | |
| Log or placement follower, storage node | | no drop | no drop | no drop | |

These times end with the first drop. Later seconds also fell below 90% in some freezes and isolations of log nodes and placement followers, up to 9.5 s after the fault began.

| Run, on 10 cores of one machine at commit `0c77dec` | Commands | Mismatches | Abandoned sections |
|---|---|---|---|
| `RunningCluster` on `kvbridge cluster` with the stand-in store and default settings | 1,266,643 | 0 | 92 of about 4,200 |
| The same on FoundationDB 7.4.11 | 509,169 | 0 | 93 of about 1,700 |
| `Generated`: the configurations above, on an in-memory store | 1,013,439 | 0 | 11 |
| `FoundationDB`: three of those configurations | 60,804 | 0 | 0 |

## Are three changed tests as strict?

A model that wrote none of the changes reviewed them.

| Change | Verdict | Correction |
|---|---|---|
| Overlapping copies of `ResolveLock` are merged into two | As strict while the transaction does not lock the key again. A search that reaches its step limit fails the run. A new lock needs a collapsed rollback record, and then the check was weaker: with copies at 0-100, 50-60 and 55-200 and a new lock at 20, that lock was accepted at 70. | A group also ends at each call and return of a locking command of the transaction. Copies that are all sent during one such command are still merged, and keep the gap. |
| A read may report the lock of a prewrite in progress | Weaker. A `Get` reports every lock in that form, so after an unanswered async prewrite, a lock that outlived its commit or rollback passed for the rest of the round. A wrong log replay would look like that. | kvbridge waits for such a prewrite and never needs the exemption. It now applies only with `--allow-memory-locks`, for TiKV. |
| `TestEtcdRecipesSurviveFailures` waits for the second candidate's watch | As strict. The watch implies the old condition, a candidate that wrongly wins at once never watches, and any early return still fails the test. It no longer kills a member during the campaign's write, which happened only by chance. That the original failure was of this kind was not reproduced in this review. | None |

Removing the lease check after a read survives 600 simulation seeds, but fails `TestAnswerWithoutCommitRechecksLease`. It is now an injected bug, like the other rules against races.

## Review of the commit log

The same model found these by reading. Each has a test in `engine/stale_reader_test.go` and an injected bug.

| Defect | Fix |
|---|---|
| The parts of a split share the closed range's cache but not its overlay. A paused read could cache an old head over a new one, or take a new head and miss its history. | A range with a successor does not use the cache. |
| Garbage collection removed a Delete from the history table before it cleared the archived Put below it. Reads before the row's reinsertion returned the deleted value. | Expired archive generations are cleared first. |
| A read loaded that Put, and read the Delete's page after the collection. | A new history page discards the loaded archive records. |
| A checkpoint, or a direct second pass, removed the Delete from the tables before the older Puts. A scan that had outlived its region saw them. | Such a removal is logged, and checkpoints remove the oldest record first. |
| A scan of heads and spilled locks could continue one query from a cached page of another version. | Only single queries use cached pages. |
| The change feed's lock scan outlived its region, and missed a lock that the next owner had committed. The resolved timestamp could pass an unsent change. | That scan fails when its range closes. |

## The check of stored format 2

A model that wrote none of the product ran this check. Each run had virtual machines of its own and a new seed, and ran once. FoundationDB was 7.4.11, built from source, with Redwood.

### Witnesses, restore and upgrade on ebaa52d

`fault-suite --rate 300 --rows 100000 --replica-reads --faults witness-and-adapter,crash,combine --fault-duration 4m`, on 8 cores:

| Store | Seed | Faults | Commits | Recorded transactions | Failed | Violations |
|---|---|--:|--:|--:|--:|--:|
| FoundationDB | 3154568843 | 22 | 72,927 | 18,854 | 0 | 0 |
| Stand-in | 3930488961 | 22 | 72,783 | 24,816 | 0 | 0 |

`TestRestoreOfABackupTakenUnderLoad` and the three tests of the upgrade from 4bdd5e7 passed.

**The suite exercises the witnesses only in part.** Its adapters run with `--lock-witnesses auto`, and on one machine the store is often as fast as the witnesses. In the last 5 s sample of each run,
`kvbridge_scheduler_early_answers_total` rose by only 31 and 34 over all three adapters. The separate machines therefore ran with `always`.

### Separate machines on fb2f49b

Three machines each for logs, storage, placement and adapters had 2 cores, the clients' had 5, and FoundationDB's three stateless processes shared one of 3. FoundationDB kept three copies, and ran with
`--knob-disable-posix-kernel-aio 1`, so that its writes pass through the page cache, which a power loss discards. `freight` ran at 500 a second on 200,000 rows, with garbage collection and a split and a move every second,
beside two runs of `check-history --workers 2`, one with `--replica-reads`.

| Second | Fault |
|---|---|
| 20, 45, 63 | An adapter, and then two placement members in turn, cut off for 8 to 10 s |
| 83, 100, 118, 203 | Power loss of an adapter, a placement member, a log machine and a storage machine, for 5 s each |
| 148, 170 | A storage machine and a log machine cut off. `long-locks` held its locks through all faults so far. |
| 255, 293, 316 | Power loss of an adapter and a witness together. The witness returns with its own, an empty and an old disk. |
| 273, 475 | An adapter and a witness cut off together, and frozen together |
| 340, 385, 430 | Power loss of every server. One witness returns with its own, an old and an empty disk. |
| 498 | The wall clocks of all placement members and one adapter step 60 s forward, and back after 10 s |

| Store | Seeds: two loads, two histories | Recorded transactions | Failed | Violations |
|---|---|--:|--:|--:|
| FoundationDB | 1719566492, 1609028361, 2719999630, 1936078141 | 36,353 | 0 | 0 |
| Stand-in | 3002257038, 823018789, 2975996642, 2881728681 | 57,468 | 0 | 0 |

The ledger and `kvbridge check` had no finding. On FoundationDB the witnesses answered 46,812 locks before the store in the first 80 s.

### One machine on ea47b4a

This commit has the same code as fb2f49b. No run had a failed transaction, a violation or a problem. [The summary](#summary-of-the-runs-in-format-2) has the settings and times. Steal was at most 14%, except 45% in the stand-in's witness run.

| Run | FoundationDB: seed | Faults | Commits | Recorded | Stand-in: seed | Faults | Commits | Recorded |
|---|---|--:|--:|--:|---|--:|--:|--:|
| Default suite | 4159336380 | 63 | 181,540 | 39,834 | 3370683639 | 55 | 165,355 | 65,650 |
| Three storage nodes, `--faults log-leader,storage --range-reads coprocessor` | | | | | 2270381703 | 16 | 58,640 | 39,262 |
| Witnesses and long locks | 2487880111 | 29 | 90,104 | 43,913 | 2313759594 | 27 | 91,033 | 20,520 |
| 200 MB, optimistic | 415634926 | 11 | 15,661 | 3,451 | 4222104520 | 12 | 9,856 | 3,310 |
| 200 MB, pessimistic | 823101979 | 12 | 17,359 | 4,629 | 507732299 | 13 | 10,075 | 4,879 |
| 200 MB, pipelined | 259506312 | 11 | 25,608 | 12,848 | 3153460640 | 13 | 9,929 | 4,950 |
| Hot account | 1616600301 | 3 | 17,458 | 9,646 | 1326676036 | 3 | 17,375 | 10,799 |
| Lock storm | 1717131491 | 3 | 64,655 | 7,824 | 2390505348 | 3 | 43,202 | 7,472 |
| Hot row, normal wake-up | 3579222293 | 3 | 17,040 | 6,387 | 2654963940 | 3 | 20,735 | 7,015 |

`TestRunningCluster` replayed 405,253 commands on FoundationDB (first seed 1194458287, 26 abandoned sections) and 1,003,762 on the stand-in (1117838429, 52) without a mismatch. The simulation passed 400 seeds from 474540199.

The upgrade test records no history and uses only the stand-in. So a cluster of 4bdd5e7 on each store was also restarted node by node with the new binary under `freight` and `check-history`, raised to format 2, and had each adapter killed.
Nothing failed. The seeds of the load and the history were 176755993 and 1298809774 on FoundationDB, and 150186275 and 3010410471 on the stand-in.

### Tests that failed

| Test | Evidence | Cause |
|---|---|---|
| `TestRestoreByADisasterRecoverySwitch` | `fdbdr switch` exited with `Backup error`. Of six further runs with its trace log on, one failed, with `DBA_TagNotPresentInStatus` for `dr_backup`. | A race in the test, **not fixed by this check**. `listsRecoveryAgents` looks for substrings, which can appear before the source's status lists the tag. FoundationDB refuses before it changes anything. |
| Four of the 12 tests in `test/identity` | `address already in use`, on ports 16500 to 30510 | That machine's ephemeral ports were 16384 to 32767, and `reserveAnyPorts` assumes Linux's default. In one run with the default range, on another machine, all 12 passed. |
| `TestShortFaultSuite`, `TestStatusNamesAnUnsafeAndAnUnavailableFoundationDB` | They run `go build`, and the machine had no modules. | They count as not run. |

### Promises

| Promise | Checked by | Result |
|---|---|---|
| Durability, exact reads, one final state, snapshot isolation, increasing timestamps, "not applied" | The history checker and `freight`'s ledger in every run | Held |
| The model's answers | The replays; linearizability of each history | Held |
| Splits, moves and single faults fail no transaction; fencing; garbage collection changes no read; empty and old disks | The suites; the separate machines | Held |
| Any number of nodes can lose power; a clock step changes no answer | The separate machines | Held |
| Locks are durable with one bad witness, and last minutes | The witness runs; the separate machines; the simulation | Held, for up to 290 s |
| Follower reads and stale reads are exact | `--replica-reads` in the default suites and on the separate machines | Held |
| A 200 MB commit is atomic | Three modes on each store | Held |
| 2,000 waiters are served in order | The hot account | Held within the script's limits; at most 20 transactions overtook a waiter |
| Expired locks stall nobody for long | The lock storms | `freight`'s p99 stayed under 2 s, but resolution took 75 s on FoundationDB |
| A backup under load restores consistently; restored data is refused under its old identity | `test/foundationdb`, `test/identity` | Held. These check `freight`'s invariants and record no history. |
| A rolling restart, upgrade or downgrade fails no transaction | `test/identity` with 4bdd5e7; `terminate` | Held |
| Key filters, store errors, memory bounds, reply limits, TLS, redaction | 10 tests of `test/faults` and 24 of `test/operations` | Held |
| Full disks; migration; equality with a running TiKV; the injected bugs; rates above 500 a second; 8 TB | Not run | |

## Two flaky tests

`TestRestoreByADisasterRecoverySwitch` now also waits for the tag in the source's status.

`TestLeaseEndsBeforeTheFenceIsRevoked` missed the injected bug "revocation has no margin" in 30 of 400 runs. The first guess was the failure detector's polling delay: requiring the whole margin instead of half still missed 21. The test cut the owner off in the virtual instant of a renewal. It now lets that renewal finish, and missed none of 400.

## Summary of the runs in format 2

No run below had a failed transaction, a violation or a problem in the stored data. Each ran once, in stored format 2, on virtual machines of its own, with `freight`, the history checker, garbage collection, splits and moves. The rates are low; sizing has faults at 13,000 transactions a second.

| Run | FoundationDB 7.4.11 | Stand-in |
|---|---|---|
| **8 cores, `--rate 300 --rows 100000`** | Two copies | |
| The default suite with `--replica-reads` | 63 faults, 12 of them in FoundationDB; 39,834 recorded transactions | 55 faults, with five storage nodes; 65,650 |
| `--faults witness-and-adapter`, while `long-locks` holds locks for 290 s | 29 faults; 43,913 | 27 faults; 20,520 |
| 200 MB transactions with 11 to 13 adapter kills each: the optimistic, pessimistic and pipelined commit | 30, 30 and 11 s | 16, 7 and 6 s |
| **32 cores, `--rate 500 --rows 200000`, three adapter kills** | Two copies | |
| `test/hot-account.sh`: the longest wait | 34 s | 37 s |
| `lock-storm`: resolving 1 million expired locks, without the [delay of up to 20 s after a kill](cost-of-the-fixes.md#expired-locks-beside-failovers) | 75 s | 33 s |
| 2,000 waiters on a row without fair locking: the longest wait | 36 s | 20 s |
| A rolling upgrade and `upgrade-format` before the kills, at 300 a second on 50,000 rows, with both stores on the machine | 17,667 recorded transactions | 19,307 |
| **A machine of 2 or 3 cores for each server, at the same rate and rows** | Three copies | |
| Partitions, freezes, clock steps and power losses for nine minutes | 18 faults; 36,353 recorded transactions | 18 faults; 57,468 |
| The longest `freight` transaction of that run | 17 s | 11 s |

The separate machines ran with `--lock-witnesses always`; on one machine the default can leave most locks to the store. All servers lost power together three times, and one witness returned with its own, an old and an empty disk.
