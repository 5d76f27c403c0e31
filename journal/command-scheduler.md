# Commands as coroutines on an event loop

**Problem.** [The plan](command-path-event-loops.md) runs small commands in batches on one loop. A command that misses the cache, or waits for a latch, a lock or its commit, must let the loop continue.

**Decision.** A command stays ordinary blocking code and runs on a pooled coroutine (`iter.Pull`). The loop switches to it directly, without Go's scheduler and without a thread wake-up. For a wait that the loop does not know, or for long work, the same coroutine continues on a goroutine. [The architecture](../docs/design/architecture.md#threads) has the rules.

## A struct or a coroutine

The plan had a struct for each suspended command, whose rule runs again from its start. Only the prototype has that form. The comparison below is an argument with one measurement, not two built designs.

| | A struct that runs again | A coroutine |
|---|---|---|
| Cost of a wait | A second run of the rule, with its allocations | 0.26 µs for a whole command with one suspension (`BenchmarkSuspension`, 256 at a time), and a stack that cools. `Loop.resume` is 0.5 to 1.5% of the profiles. |
| A command | A state machine over admission, lookup, latches, rule, commit, lock wait and confirmation, beside a blocking form for large requests | The existing function. Unary calls run it on their own goroutine. |
| Scans, queries, packed reads | Each needs a resumable form | Unchanged. A scan that turns out long leaves the loop and loses no work. |
| New races | Kept results that a write, a split or a checkpoint has outdated; effects of a run that did not complete | None: the order of steps is that of a goroutine. |
| Risk | A rule that blocks | Any wait that the loop does not know blocks it. |

An average command takes 15 to 20 µs in the engine, so the switch is under 2% of it.

## Unknown waits

Nearly every wait selects on its context. So the task is the command's context, and its `Done` moves the command to a goroutine. Timeouts, semaphores, gRPC calls and the waits that others add later need no change.

- **That missed one.** A write that meets a stale lock starts a status check, which used `context.WithoutCancel` and `singleflight`. Two such writes would have blocked the loop for ever. A search of the call graph found it minutes after the first version, and no test did. Package `command` now has a test that forbids both.
- **A check of the rest:** a build that panics when virtual time passes inside a task ran 150 simulation seeds and the command tests without a panic. It is not kept.
- **Timeouts.** Every read carries `max_execution_duration_ms`, and `context.WithTimeout` calls `Done`. `scheduler.Timeout` starts its timer only when someone waits for it.
- **No heap of timers.** A task that has waited for 100 to 200 ms is detached, and its ordinary `select` then sees timeouts and a lost lease. I first treated cancellation in the same way, and a test showed that an abandoned lock request stayed in its queue. One `AfterFunc` for each stream now detaches its tasks at once.
- **Lock waits are exempt** and have a timer of their own. Otherwise each waiter of a hot row was on a goroutine by its turn.

Each suspended read is its own `StartRead`, and the back end sends an iteration's calls together. One merged read would have let a dead shard delay the readers of all others.

## The loop's time

`BenchmarkTransactionMix` drives the loop with 256 sessions on 384,000 rows. A transaction has a get, a batch get, a scan, a lock, two prewrites and two commits. The store is in memory, and there is no socket or codec.

```sh
go test ./internal/adapter/command -run '^$' -bench TransactionMix -benchtime 100000x
```

Each row is one commit against its parent, in µs of the loop a transaction. All variants ran at the same time. The EPYC was otherwise idle: medians and ranges of six runs. The Xeon was overloaded: two runs each, which only guided the work.

| Change | EPYC: before | After | Xeon: before | After | Allocations | KB |
|---|---|---|---|---|---|---|
| Huge pages for the Go heap | 165 (155 to 177) | 149 (141 to 171) | 168, 169 | 152, 153 | 242 | 41 |
| A ring with a flat index, on huge pages, for fastcache | 149 (141 to 171) | 147 (139 to 153) | 152, 153 | 141, 142 | 242 | 41 |
| Pooled state of reads, no trees for short-lived locks, a slice of latch requests | 144 (137 to 160) | 139 (129 to 150) | 163, 170 | 159, 161 | 217 | 42 |
| Pooled state of writes | 139 (107 to 151) | 133 (129 to 149) | 126, 130 | 119, 122 | 207 | 30 |

The total is about 19%, with unrelated commits in between. The ranges of each change overlap, although the first two were gains in 6 and 5 of the 6 simultaneous pairs. The allocations include those of the benchmark's requests.

- **Huge pages.** Both machines give them only on request, and Go does not ask. The adapter allocates a large slice at its start, advises it and frees it: the advice stays with the addresses. A loop that advised `/proc/self/maps` gave 14%, with fastcache's memory.
- **fastcache** took 15% of the loop on the Xeon, at 2 to 3 µs a lookup. It follows a Go map and a table of chunks, and maps its memory itself, so it cannot be advised. Its replacement has a lifetime to get right: an engine is closed twice at once, and the second `munmap` removed another engine's cache.

In a cluster on FoundationDB (400,000 rows, two copies, a closed loop, single runs of 15 s on a machine that was not idle) the adapters took 0.43 ms a transaction after the first three changes, and 0.35 ms after all four and packed rows; 0.44 ms with `--range-reads coprocessor`. Those runs include the socket loop and the asynchronous store calls. The earlier code took 0.63 ms with three copies. **The goal of 0.25 ms is not reached.**

## What is left

The profile is flat, and most of it is cache misses: a mutex's `Unlock` is slow because it waits for the stores before it.

| Part of the loop's time in the benchmark | Share | Next step |
|---|--:|---|
| Allocation | 12 to 16% | One arena for a write's keys and mutations; a smaller `mvcc.Lock` |
| The caches of heads and pages | 13% | Prefetch an iteration's keys before its commands run. |
| The overlay's tree | 8 to 11% | Nodes without 48-byte items |
| The key filter | 3.5% | Let reads ask the cache first. |
| The lock table and the latches | 5 to 6% | One entry for each key could save about half. |
| Mutexes, all uncontended | 2.5% in `Lock` | |
| The lease's clock, a system call for each command | 2.2% | |

So the plan's step 5 was built only in part. **The mutexes stay**, which also lets several loops and the detached commands share an engine with no further mechanism. One clock reading for each iteration would cost each read another suspension. Deriving it from Go's clocks fails under `synctest`, where those are virtual.

With 400,000 rows the closed loop seems bounded by hot rows and not by CPU: about 465 of 768 sessions were in lock requests on one adapter, and p99 was 2 s. Other locks, prewrites and commits took 6 to 8 ms on average at the server, and witnesses answered only 3 to 18% of the lock requests.

## The plan's ten races

| Race | Test |
|--:|---|
| 1 to 6, 8 | `command/loop_test.go`. Five injected bugs show that the tests of races 1, 2, 3, 6 and 10 can fail. A rising safe point and witnessed grants have only their earlier tests. |
| 7 | `TestLocksAndResponsesOutliveReuseOfCommandState`, for the pools. They are zeroed, so a retained pointer shows. |
| 9 | `TestWorkAroundParkingIsNotLost` |
| 10 | `TestLargeMessageDoesNotDelayOtherQueue`, `TestScanOverManyDeletedRowsLeavesLoop` |

The command tests' fixture runs its commands on a loop, and so does the simulation. With `-preempt` that hung at first: the driver paused inside an iteration while another waited for a real mutex.

## Wrong guesses

- "Mutexes and maps are what step 5 should remove." Page table walks and cold memory cost more.
- "A command takes 7 µs." It does in the prototype. Here it takes 15 to 20 µs, with the overlay, the caches, admission and the metrics.
- "Two clusters at once on a busy machine compare two builds." Both starved. One process for each build, at the same time, repeated within 1 to 4%.

## Limits

A mutex that background work holds now delays every command of a loop, and not only those of its region. The longest known holders are the spill of a lock table and the publication of a bulk write. Neither was measured.
