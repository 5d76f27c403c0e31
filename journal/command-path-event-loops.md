# The command path as event loops

**Problem.** An adapter spends 0.5 to 0.7 ms on a `freight` transaction at saturation, and 1.3 ms at 4,000 a second. [Inline execution](inline-execution.md) gained 6%. How much do event loops gain, and how should one adapter use several cores?

**Decision.** Run **one active loop that does everything**: sockets, rules, log encoding and the completions of store calls. Let it poll every 500 µs while it is busy, and park in Go's netpoller otherwise. Divide the state into about eight groups of regions, each with a combining lock, and give connections to a second loop **only while the first is saturated**. The fixed loop counts were measured here, and switching between them [in the adapter](loop-transport.md#further-loops).

## The prototype

[`experiments/eventloop`](../experiments/eventloop) answers the unchanged load generator. It runs the real rules, record format and log encoding over loop-owned latches, locks, pending marks and an ordered overlay. Writes are answered after their commit, and lock waits work. Every run checks each read and had no error or violation. The generator's final check runs in the test, on six variants, and not in the timed runs.

The initial heads are one memory-mapped table, which also stands for the caches and the key filter. A lookup goes to the store with probability 0.29, for 0.6 queries a transaction. The simulated store takes 1 ms for a read and 3 ms for a commit. Left out: checkpoints, recovery, witnesses, garbage collection, fence reads, epoch and lease checks, admission, reply budgets, metrics, deadlock detection, queries, TLS, and store reads of old versions and chunks.

```sh
go build -o build/ ./cmd/kvbridge ./experiments/eventloop
build/eventloop prepare --table build/eventloop.table
experiments/eventloop/compare.sh build 'f2 f40 f2+r8000 f40+r5000' 'A+poll+gated+t500 D' --warm-up 1s --duration 3s
```

| Term | Meaning |
|---|---|
| `A` | One loop |
| `B4` | Four loops that own regions, with queues between them |
| `C4` | Four loops that own connections and share one engine lock. `s8`: eight locks. `combine`: a loop leaves its commands to the lock's holder. |
| `D`, `E` | gRPC-Go; our HTTP/2 with a goroutine for each connection. Both have 4 threads and one lock. |
| `poll` | The loop starts and completes store calls itself, without goroutines. The cost of a client's network thread is then absent. |
| `t500`, `gated`, `p1` | The tick in µs; the netpoller with the epoll descriptor disarmed while the loop is awake; `GOMAXPROCS` |
| `*` | `+poll+gated+t500` |
| `f40`, `r5000` | Front ends; the open-loop rate. A closed loop has 768 sessions. |

Unless stated, figures are from an otherwise idle 32-core AMD EPYC virtual machine, with 1 million rows, three servers and a generator with 16 threads. CPU is in µs a transaction, summed over the servers. Runs last only 3 or 4 s, so they hold few garbage collections and their p99 is rough.

## Roofline

A transaction has 7.0 commands. The engine (rules, record encoding, state) takes 47 to 55 µs of it in large batches, which is **7 µs a command**, and 70 to 130 µs when batches are small or change cores. One saturated loop takes 78 to 80 µs in all. The rest follows two counts: across variants a context switch costs about 35 to 50 µs, cold caches included, and a socket read or write about 10 to 15 µs. Both are slopes, not direct measurements. With 40 front ends each command is its own message, and no server design changes that.

## Threading models

One run each, with store calls on goroutines: CPU (context switches a transaction). [Series 1](../experiments/eventloop/results/1-threading-models.txt) and [series 2](../experiments/eventloop/results/2-polling-and-pacing.txt) have all 144 runs; their host was noisy.

| Series 1 | `f2` | `f40` | `f2+r10000` | `f40+r10000` |
|---|---|---|---|---|
| `D` | 404 (3.5) | 513 (2.0) | 520 (6.2) | 615 (4.5) |
| `E` | 256 (2.0) | 437 (2.7) | 453 (6.1) | 543 (5.5) |
| `B4` | 279 (1.9) | 433 (2.1) | 499 (5.7) | 556 (4.9) |
| `C4` | 246 (2.3) | 379 (2.9) | 419 (5.4) | 486 (4.0) |
| `C4+s4`, store goroutines write the replies | 255 (2.0) | 414 (2.6) | 416 (4.7) | 492 (3.6) |
| `A`, plain netpoller | 231 (1.7) | 300 (2.2) | 287 (2.7) | 348 (2.6) |
| `A`, blocking on a locked thread | 180 (1.1) | 244 (1.1) | 285 (3.2) | 316 (2.3) |
| `A+p1` | 130 (0.2) | 204 (0.1) | 205 (0.6) | 249 (0.3) |

`A+p1` showed that the hand-offs to store goroutines cost a quarter, which led to `poll`. Three alternating runs, at about a third of the closed-loop rate:

| | `f2+r8000`: CPU | Switches | p50; p99, ms | `f40+r5000`: CPU | Switches | p50; p99, ms |
|---|---|--:|---|---|--:|---|
| `A*` | **172, 171, 170** | 0.8 | 7.2; 28, 28, 27 | **310, 278, 284** | 1.2 | 7.9; 58, 36, 37 |
| without pacing | 223, 219, 214 | 1.2 | 6.7; 27, 26, 26 | 352, 327, 329 | 1.7 | 7.3; 44, 34, 39 |
| with generated decoding | 174, 176, 178 | 0.8 | 7.1; 28, 28, 28 | 316, 286, 281 | 1.2 | 7.8; 42, 41, 34 |
| `C2*+s8` | 212, 205, 208 | 1.3 | 7.3; 29, 29, 29 | 404, 354, 354 | 2.1 | 8.3; 50, 41, 37 |
| `B2*` | 211, 214, 211 | 1.3 | 7.8; 30, 31, 30 | 380, 334, 333 | 1.9 | 8.5; 53, 41, 42 |
| Six servers of `A*` | 245, 241, 236 | 1.5 | 7.1; 28, 28, 27 | 374, 361, 352 | 2.7 | 7.5; 64, 47, 35 |
| `D` | 588, 573, 570 | 7.7 | 7.3; 30, 29, 28 | 852, 835, 830 | 11.4 | 7.7; 33, 43, 41 |

Switches and p50 are medians. The clients took 930 to 1,060 and 1,760 to 1,970 µs. Six servers make twice the commits.

Closed loop, three alternating runs. With one server, the server is the bottleneck.

| Servers | Variant | `f2`: thousands a second | CPU | `f40`: thousands a second | CPU |
|--:|---|---|---|---|---|
| 1 | `A*` | 13.1, 12.8, 13.4 | 79, 80, 78 | 9.6, 8.1, 9.8 | 106, 129, 105 |
| 1 | `C2*` | 15.8, 14.2, 15.0 | 89, 104, 86 | 13.3, 11.7, 13.8 | 133, 155, 130 |
| 1 | `C4*` | 14.9, 13.5, 16.0 | 102, 115, 92 | 13.5, 11.8, 13.3 | 146, 167, 151 |
| 1 | `C4*+s8+combine` | **23.6, 20.1, 22.7** | 117, 133, 117 | **19.9, 16.3, 19.6** | 166, 196, 173 |
| 1 | `B4*` | 23.4, 20.6, 21.3 | 123, 138, 119 | 18.2, 15.6, 17.4 | 188, 208, 197 |
| 3 | `A*` | 25.0, 23.5, 26.7 | **99, 107, 93** | 14.4, 13.8, 15.6 | **185, 189, 172** |
| 3 | `C2*+s8` | 25.6, 23.3, 25.3 | 120, 133, 120 | 17.9, 16.5, 17.7 | 205, 222, 207 |
| 6 | `A*` | 28.7, 27.2, 29.1 | 127, 144, 134 | 17.7, 16.2, 17.2 | 228, 251, 235 |

One lock stops at about 15,000 a second, whatever the loop count. With eight locks, C equals B or is up to 13% better. Its commands do not wait for two more ticks, and a loop can be added without moving a region.

## Each change by itself

| Change | Gain |
|---|---|
| Own HTTP/2 with the same goroutines (`D` to `E`) | 70 to 150 µs |
| One loop for all connections (`E` to `A+blocking`) | 75 to 230 µs |
| No goroutines for store calls (`A+gated` to `A+poll+gated`, one run) | 40 µs in a closed loop, 65 to 80 at a third of it |
| A tick of 500 µs while there are two commands a tick | 45 µs (14 to 22%), for 0.5 ms of p50. Clients save up to 5%. 250 µs gains little. 1 ms gains about 20 µs more and adds several ms. One serial session is not paced: p50 is 1.6, 1.3, 1.2 ms against 1.4, 1.4, 1.4. |
| Blocking `epoll_wait` against the plain netpoller (one run) | Up to 56 µs: each packet wakes the idle thread in the netpoller, even while the loop runs. The gate removes that: `A+poll` takes 142, 208, 230, 363 gated, 144, 224, 250, 377 blocking, and 154, 211, 237, 343 with raw calls. |
| A handwritten decoder | 87 of 175 allocations, but only 2 to 8 µs |

## On FoundationDB

The `tuned` layout with 500,000 rows, on a 32-core Xeon with all other work paused. Two runs of 6 s each, not three. The prototype is `A+gated+t500+p2` on the blocking `kv.DB`, with one network thread and the PD double. It makes about twice the queries of today's adapter here, but writes no checkpoints and uses no witnesses.

| | Prototype: CPU | Thousands a second | p50, ms | Today: adapters' CPU | Thousands a second | p50, ms |
|---|---|---|---|---|---|---|
| `f2` | 220, 223 | 17.7, 20.7 | 20, 17 | 497, 525 | 17.7, 16.9 | 24, 26 |
| `f40` | 253, 258 | 15.7, 16.3 | 26, 23 | 606, 626 | 13.9, 13.1 | 38, 38 |
| `f2+r4000` | 607, 656 | | 5.5, 5.5 | 1,324, 1,303 | | 10.5, 10.0 |
| `f40+r4000` | 671, 662 | | 6.0, 5.7 | 1,393, 1,375 | | 10.5, 10.3 |

- The closed loops' p99 was 225 to 377 ms for the prototype and 151 to 975 ms today. The rate barely rose, and the cause was not found. At 4,000 a second p99 was 53, 22, 25, 24 ms against 23 to 27.
- **FoundationDB's client more than doubles the adapter's cost**, and at 4,000 a second there are 10 context switches a transaction against about 1. So step 4 below matters as much as the loop.
- With `p1` (one run) CPU was 211, 253, 543, 605, but the closed loops fell to 10,500 and 8,600 a second.
- At 4,000 a second FoundationDB itself took 3.1 to 3.7 cores (today 3.8 to 4.1), which is 0.8 ms a transaction. A commit interval of 5 ms with a tick of 1 ms (one run) gave 2.5 to 2.6 cores and 575 to 585 µs, for 1 ms of p50.

**Estimate for the real adapter** at saturation, on that machine: 0.22 ms, plus 0.04 for 3.7 checkpoint mutations at 10 µs, plus a guess of 0.05 for witnesses, garbage collection and checks. That is about 0.31 ms against 0.51 today, and perhaps 0.25 after step 4.

## The ceiling

p99 in ms, three runs, with three `A*` servers that use 1.6 to 2.6 cores in all. `instant` has no store delay and no misses.

| Load | Simulated store | `instant` | Clients' CPU | PD double's CPU |
|---|---|---|--:|--:|
| `f2`, 14,000 | 31, 35, 31 | 14, 19, 14 | 680 | 68 |
| 18,000 | 37, 48, 37 | 18, 26, 15 | 590 | 50 |
| 22,000 | 81, 55, 48 | 87, 30, 24 | 510 | 39 |
| 26,000 | | 233, 122, 47; with 24 threads 200, 294, 101 | 450 | 26 |
| `f40`, 7,000 | 59, 39, 64 | 78, 32, 38 | 1,360 | 500 |
| 9,000 | 248, 78, 74 | 108, 61, 23; with 24 threads 31, 22, 23 | 1,250 | 450 |
| 11,000 | 121, 48, 65 | 92, 36, 37; with 24 threads 71, 28, 90 | 1,150 | 410 |
| 13,000 | | with 24 threads 105, 59, 47 | 1,250 | 340 |

So this machine holds 50 ms up to about **20,000 a second with 2 front ends, and 7,000 to 11,000 with 40**, before FoundationDB takes any core. The clients then use 10 to 16 cores. Twice TiKV's rate is out of reach wherever TiKV holds more than half of that. Only one generator process was tried, the busiest loop may contribute, and TiKV did not run on this machine.

## Wrong guesses

- "C with one lock wins, since a command takes 3 µs." It takes 7, so one lock carries 15,000 a second and not 30,000. Below saturation each further loop only adds wake-ups.
- "Ticks of 100 to 250 µs suffice." A busy iteration already lasts about that long, and four loops at 250 µs made more context switches than without pacing.
- "Larger reply batches relieve the clients." With 40 front ends, 160 connections share a server's replies, and nearly none share a message.
- "Decoding is expensive." Halving the allocations saved 1 to 3%.
- "Our own HTTP/2 gains little." By itself it saves 12 to 37%, but it also allows the single loop: together they take a third of `D`'s CPU.

## Build plan

### Shape

| Part | Rule |
|---|---|
| Loop | Polls, reads each ready socket once, decodes, runs the commands of each group of regions under its lock until they finish or are suspended, starts one store read, one commit and one witness batch, encodes, and writes each socket once. |
| Locks | One for each group of regions, taken once for each iteration. It replaces the mutexes of the range, the overlay, the status cache and the lock waits. The log and admission keep one each, also taken once for each iteration. `max_ts` stays adapter-wide, or moves with a region. Background work takes a lock for at most about 100 µs at a time. Replies alias only immutable memory, so they are encoded outside it. |
| Suspended command | A pooled struct in exactly one queue: a store read, a key's latch, a key's lock, a commit, a fence read, admission, or a region that is loading. The rule runs again from its start. A write keeps its latches while it waits for the store, and frees them while it waits for a lock. |
| Completions | Threads of the store client and of the witness client append to the loop's queue. They wake it only if it is parked, and run no engine code. |
| Workers | Bulk commands, scans above 256 rows, queries and unary calls stay on goroutines. A blocking call there is "submit the same struct, and wait for it", so each command has one implementation. |

### Steps

Each step can land alone. Measure it with `bench/commands` and against this prototype's nearest variant, which is its lower bound.

1. **Suspension in the engine, still behind gRPC-Go.** `tables.Reader.ReadStore` and `WaitFor` stop blocking for a small command: they record the queries or the future in the command, and return a sentinel error (`view.go` here). The rules need no change, because `txn.Batch` already keeps the first failed read. Results are kept in the command and matched by query, so history pages and chunks suspend in the same way as heads. Split `readPart` into *capture* (version, patches, page cache) and *finish* (`ReadPatched`, cache fill). After four suspensions a command moves to a worker, because each run repeats the earlier ones.
2. **`internal/adapter/scheduler`**: the struct, the queues and the iteration (`worker.go` and `engine.go` here). `future.Future` gets a list of waiting commands, `latch.Request` and `lockwait.Waiter` point to the command, and timeouts go in one heap that the loop's deadline follows. `command.Service` becomes, for each command, a pair of *run the rule* and *build the response*. A write that changes nothing, a key error and a read at the maximum timestamp join one fence read for each iteration. One clock reading after the batch checks the lease for all of it. Short scans run here too: they are 0.45 of the 7 commands.
3. **Transport**: move `experiments/loopgrpc` under `internal/base`, and call the iteration from `OnBatchEnd`. Add the gate and the pacer of `loop.go`. Use `RawSyscall` for every call that cannot block. Concatenate the encoded responses (`appendResponse`), and keep the execution details in one struct for each loop.
4. **An asynchronous store call**: `StartRead` and `StartCommit` beside `kv.DB`'s blocking methods, which complete into the loop's queue. A goroutine for each call is the fallback for the other back ends. `groupcommit.Queue` then loses its goroutines and its timer: each iteration, and so each completion, checks whether a group is due. Encoding and compression run on the loop. Witness batches use the same queue.
5. **One entry for each key** with its lock, latch, pending mark, waiters and overlay head, found by one hash lookup, and the groups' locks. Remove the entry when all of these are empty. Pool `mvcc.Batch`'s slices and `KeyState.changes`, and build store keys in one arena for each write.
6. **Further loops.** Three single loops saturate near 14,500 a second with 40 front ends, and the real ones will be slower, so peak rates need this. A loop takes connections while the others are over about 80% busy, and returns them below 40%; those thresholds are untested. Lock by combining (`combineCommands`), with a bound on what one holder takes over. Until then, run six adapters.

Placement's `Tso` stream deserves the same loop, before step 5. With 40 front ends the PD double on gRPC-Go cost twice as much as all three servers, and today's placement takes 0.6 ms a transaction at 4,000 a second.

**Deleted**: `NoWait`, `RequiresCommit` and `ErrWouldBlock`; `server/inline.go`, `throttle.go` and `backlog.go`, and the stream's mutex in `batch.go`; `Completion`'s signal; the timer of each read in `ownership/reachability.go`; the GC cleanup of each short reply in `replybudget/short.go`; the slot goroutines of `groupcommit`. Port their tests and injected bugs first.

**Not worth building**: loops that own regions, a handwritten decoder (until allocation is the largest cost left), and a locked thread.

### Races to test

The prototype's tables never change, so it has none of the first four. An iteration is a function of its inputs, so each can be a deterministic test.

1. A write of a key is published, or published and checkpointed, while a read of that key is suspended. The next run must take the lock and the head from the same instant: use a kept result only if the region's table epoch is unchanged and the overlay lacks the key. The late result must not fill the cache either.
2. A split, move, merge, flashback or range deletion comes between two runs. Each run repeats the region check, and closing a region drains its suspended commands.
3. The lease ends, or the safe point rises, between two runs. A pause falls between the batch and its one lease check.
4. A commit has an unknown result while later groups are in flight, and a lock grant depends on it.
5. A rule is suspended after `MarkPending`, after it raised `max_ts`, or after it noted a commit. A run that did not complete must have no effect but a higher `max_ts` and marks that its latches clear. [That bug has occurred](inline-execution.md).
6. A stream closes while its commands are in each queue: writes go on, and no reply reaches a reused struct or descriptor.
7. A lock retains bytes of its request. They must not be the connection's buffer or a pooled one; overwrite both in tests.
8. A lock waiter's timeout, its wake-up and a deadlock report meet in one iteration.
9. A post arrives between the loop's last check of its queue and its parking; and between pacing and parking.
10. One connection sends 10,000 commands in a message, or a scan passes a million deleted rows. An iteration needs a budget of commands and rows, or it delays every other client. The prototype has none, and its latches are not first come, first served: keep package `latch`'s order.
