# Asynchronous store calls

**Problem.** FoundationDB's client more than doubles the cost of [an event loop](command-path-event-loops.md#on-foundationdb), and at 4,000 `freight` transactions a second FoundationDB's own processes take 3.8 cores. Most of both is thread wake-ups.

**Decision.** Call FoundationDB's C library directly, and let the loop read completions from memory. Keep several network threads, with `callbacks_on_external_threads`. Start group commits in the loop's iterations, and under load at the same wall-clock times on all adapters.

All figures are from one 32-core virtual machine, with FoundationDB 7.4.11 in the `tuned` layout unless stated. *Busy* means a load average of 50 to 150 from other work. The variants of a busy comparison ran at the same time, and its latencies mean nothing.

## The client

| Part | How |
|---|---|
| Interface | `kv.StartRead`, `StartCommit` and `StartGetReadVersion` complete in an `eventqueue.Queue`. They are functions over an optional interface. As methods of `kv.DB` they would have bypassed about 30 wrappers that embed it and override `Read` or `Commit`. |
| Start | The calls of an iteration are copied into one array and leave in one cgo call. C keeps no Go memory. Each call completes alone, so a dead shard delays only its readers. |
| Completion | The library's callback decrements a counter and sets one word, which the loop polls. Only before it parks does the loop arm that word, and the callback then writes to a pipe. |
| Blocking calls | The same requests, armed from the start. The Go binding, its finalizers and the transaction pool are gone. |
| Cancellation | A read destroys its futures, so reads with different contexts share a transaction. A commit is never canceled: a goroutine keeps its budget until the library has its result. |
| Rare cases | A throttled commit, an expired continuity check and the settling of an unknown result run their blocking form on a goroutine. |

`BenchmarkLoopCost`: a loop sleeps 500 µs, starts two point reads, and every sixth time a commit of 8 KB. Busy, on a cluster of six processes, three runs each. The empty loop takes 68 to 75 µs and 2.9 context switches.

| Variant | CPU of an iteration, µs | Switches | Gain |
|---|---|--:|--:|
| Go binding, a goroutine for each call | 633, 640, 642 | 12.1 | |
| With `callbacks_on_external_threads` | 577, 596, 598 | 11.1 | 48 |
| Direct calls, still on goroutines | 580, 593, 598 | 10.3 | 0 |
| **Asynchronous** (default) | **327, 329, 331** | 4.9 | 262 |
| Without `callbacks_on_external_threads` | 382, 383, 383 | 6.1 | -54 |
| With two network threads in place of eight | 325, 330, 332 | 4.9 | 0 |
| With one, which runs no copy of the library | 308, 311, 314 | 4.9 | 18 |

So the client's own cost fell from 567 to 257 µs. One thread would save 7% more, but bulk reads and large commits [need the others](foundationdb-client.md). In a second series, against 302 to 305: no coalescing delay 314 to 318, a later second request 303 to 313, no client statistics 306 to 310. The variants were not compared at saturation.

In a busy profile of adapters at 6,000 transactions a second with packed rows, the network threads had 13% of the samples, cgo calls about 4%, the runtime's monitor thread that cgo calls wake 1.8%, and the log's compression 1.2%. The timer of each read in `reachability.go` did not show, and stays.

## What a commit costs FoundationDB

[`experiments/fdbcommits`](../experiments/fdbcommits) sends three adapters' logs at a fixed 4.5 MB/s. Busy, one run of each, in cores:

| Commits of each writer | Logs | Stateless | Storage | All |
|---|--:|--:|--:|--:|
| Every 1.5 ms, evenly spread | 1.01 | 0.38 | 0.55 | 1.94 |
| Every 3 ms, evenly spread | 0.96 | 0.34 | 0.51 | 1.83 |
| Every 3 ms, all writers at the same time (four runs) | 0.65 to 0.69 | 0.24 | 0.42 | 1.31 to 1.38 |
| Every 6 ms, at the same time | 0.38 | 0.15 | 0.33 | 0.87 |

**The cost follows commit versions, not commits.** The proxy makes at most one version each millisecond, so halving 2,000 commits a second gained 6%. Each version costs each log about 8 context switches: the request, the write, the sync's thread, the reply, and the storage servers' requests for it. Commits that reach the proxy within 0.5 ms share a version, and adapters can agree on that time without a message, by their clocks.

`freight` at 6,000 a second on an otherwise idle machine, 300,000 rows, heads not packed. One cluster changed its variant every 4 s, in three rounds, and the last 3 s of each were measured. CPU is in µs a transaction. Storage's CPU followed the checkpoints (208 to 678) and is left out.

| Variant | Commits a transaction | Logs | Stateless | Adapters | Placement | p50, ms | Median of the seconds' p99, ms |
|---|--:|---|---|---|--:|--:|--:|
| Not paced | 0.30 | 258, 276, 256 | 85, 93, 94 | 664, 641, 607 | 201 | 13.5 | 32 |
| 3 ms, clocks skewed | 0.19 | 197, 214, 194 | 68, 84, 75 | 612, 648, 564 | 210 | 14.8 | 37 |
| **3 ms** (default) | 0.19 | **170, 178, 166** | **64, 73, 67** | 615, 600, 560 | 206 | 13.7 | 37 |
| 3 ms, no witnesses | 0.19 | 165, 178, 169 | 65, 70, 69 | 586, 581, 560 | 195 | 13.6 | 34 |
| 3 ms, every lock witnessed | 0.19 | 185, 183, 172 | 72, 75, 71 | 642, 665, 636 | 319 | 14.2 | 30 |
| 1.5 ms, no witnesses | 0.32 | 222, 245, 237 | 87, 94, 93 | 599, 631, 614 | 191 | 12.5 | 31 |
| 6 ms, no witnesses | 0.11 | 132, 135, 133 | 59, 59, 55 | 569, 557, 515 | 192 | 16.8 | 42 |

Pacing saves 77 µs in the logs and proxies, and the shared clock another 45. 6 ms would save 48 more and 30 in the adapters, for 8 ms of a p99 whose limit is 50; `--commit-interval 3ms` selects it. Witnesses at this rate cost 190 µs and gain nothing in the median, and `auto` rightly sent them 2% of the locks.

A few closed-loop clients also reach the pacing rate, and would wait for the clock although no further write can come. So a group also leaves once it has as many awaited writes as were concurrent in the last 50 to 100 ms.

**Deferrable writes.** A secondary or async commit, and the store's copy of a witnessed lock, wait up to 1.5 ms for a write that a client waits for. Under load that changes nothing, since such a write comes in every interval. It matters to a serial client, whose next prewrite no longer waits behind them. The request does not say that it is a secondary commit, so the engine looks at the locks. A write that needs one of the latches ends the wait; otherwise consecutive updates of one row would be slower than before.

**Serial locks.** Witness batches were paced by rate, so one client could not lock faster than once a millisecond, and above 1,000 locks a second was sent to the store. A lock that is the adapter's only awaited write now leaves at once and does not count. The loop decides when a batch leaves and publishes its locks, but the streams still use gRPC-Go's goroutines.

**Read versions.** The command path asks for none. The nodes' periodic work asks for about 150 a second in all: 46 for placement's records, 34 for the topology, 17 for region sizes and 15 for lock expiry. They were left.

## FoundationDB's knobs

In a log process 59% of the samples are in the kernel, and a fifth in the context switch itself. Storage's profile is flat: applying mutations 21%, Redwood's commit 9 to 15%, sleeping and waking 8 to 12%.

Each against a base of 1.31 to 1.38 cores, with `fdbcommits --interval 3ms --aligned`, busy:

| Change | Cores | Kept |
|---|---|---|
| `tlog_peek_delay` 5 ms | 1.09, 1.21 | No. Storage learns of each commit that much later, and every read at a fresh version waits for it. The gain is 0.1 to 0.2 cores at any rate. |
| 20 ms | 1.09 | No: a fresh read took 8.3 ms against 2.3. |
| `peek_using_streaming`, on top of 5 ms | 1.21 | No gain |
| No coalescing delay | 1.24, 1.38 | No certain gain |
| No run loop profiling | 1.34 | No gain |
| Proxy batches of 3 ms in place of the shared clock | 1.33 | No: the same cost, but every commit waits, 1.1 ms longer in the median. It is an option where clocks differ by milliseconds. |
| 3 storage processes in place of 6 | 1.18 | No: the peak rate needs the cores. |

Storage's knobs under `freight` with packed rows, one run each. The first two series were busy and overloaded: they committed under 2,100 of 3,000 a second, some transactions failed, and there was no violation. They had three storage processes.

| Series | Change | Storage CPU, µs | Storage KB |
|---|---|---|---|
| 1 | `storage_commit_interval` 0.5 s in place of 0.1 | 214 against 254 | 12.7 against 17.3 |
| 1 | Updated pages stay cached, and clears make no eager read | 285 against 254 | 18.8 against 17.3 |
| 2 | `storage_commit_interval` 0.25 s | 231 against 268 | 14.3 against 17.2 |
| 2 | 8 KiB pages | 242 against 268 | 19.8 against 17.2 |
| 10,000 a second, 500,000 rows, no other timed work | `storage_commit_interval` 0.5 s | 179 against 197 | 15.0 against 15.9 |

In the last, p99 was 183 against 195 ms, and read-only transactions were slow too although almost none read the store. So it says nothing about the [read latency](foundationdb-configuration.md) for which 0.1 s was chosen, and that setting stays. **No knob was changed.** With data larger than the caches, 0.25 s is the next to try.

Not measured: FoundationDB splits a shard that takes over 1 MB/s for two minutes, which the log's key ranges approach at 20,000 transactions a second. Checkpoints and heartbeats, about 150 commits a second, are not aligned, and can add up to that many versions to the 333.

## Races

| Race | Test |
|---|---|
| An arrival or a completion against parking; a change of driver | `TestNoWorkIsLostWhileDriversParkAndChange`, `TestUnsettledGroupHoldsOnlyItsSlot` |
| An unknown result with later groups in flight | `TestLaterGroupsPassOneWithAnUnknownResult` |
| A lock grant with an unknown result | `TestHolderCommitsWhileItsLockGrantHasAnUnknownResult` |
| Cancellation and `Close` with calls in flight; buffers that are overwritten at the completion | The contract's `CallsInFlight` |
| Timeouts and reconnections against completions | `TestTimeoutsAndReconnectionsReleaseEveryRequest`. With `-asan` it has no invalid access, and the 370 KB that the library never frees do not grow with the runs. |

## Wrong guesses

- "Direct C calls save CPU." By themselves they save nothing, as [before](foundationdb-client.md). The gain is the goroutine that is not woken.
- "Half the commits cost half as much." Only once they are fewer than the proxy's versions, or coincide.
- "Deferring secondary commits saves commits at a high rate." They already shared them.
