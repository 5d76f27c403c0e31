# Commands without a goroutine switch

**Problem.** An adapter spent 80 µs on a command that takes a fraction of that in a loop. On the test machine a cache miss costs 270 to 390 ns, and moving a cache line between two cores 260 ns. Each command changed goroutine, and usually core, twice: when it started and when its commit returned. With `--max-procs 1` the same code took 0.31 to 0.33 ms a transaction against 0.57.

| Option | Against | Decision |
|---|---|---|
| One thread in each adapter, and more adapters | Seven such adapters took 0.31 to 0.34 ms, like three with three threads. Fewer commands share a message, so the front ends rose from 0.51 to 0.58 ms, and 19,000 a second was not sustained. | Dropped |
| Coroutines on the stream's goroutine | Every wait must yield first. One that is missed stalls or deadlocks the stream. | Not built |
| A callback form of each command | Every handler twice | Not built |
| Run the command with a cancelled context, and again on a worker if it consulted that context | A command that misses the cache starts twice | Built |

Every wait already honours its context and leaves nothing applied, so no list of waits is needed. The one exception is the wait for the commit. There the handler returns its success response, and the stream holds it back until the outcome is known. A commit signals each stream once, after it has published the whole group.

**Result.** 5 million rows at 18,000 a second, alternating, two 6 s runs in each of three rounds. Adapter CPU was 0.442, 0.446, 0.471, 0.471, 0.477, 0.472 ms before and 0.421, 0.420, 0.450, 0.443, 0.442, 0.444 ms after. That is 6%; the guess was 25%. The profile stays flat: system calls 16%, allocation 11%, map lookups 9%, the Go scheduler 5%.

**Mistakes.**

- A one-phase prewrite noted its transaction as committed before it found that it needed a store read. Its second run then passed for a retry and failed a check. The differential test found it. The note is now made after the write is encoded.
- One goroutine finished all of a stream's writes and also sent their responses. A client that stops reading would have held up other clients' lock hand-overs, so a write that wakes waiters has its own worker.

**Pacing, tried on top.** At 19,000 a second, three interleaved runs each; medians in ms a transaction:

| Least time between commits, and between socket reads | Adapter | Log | Front ends | p50 |
|---|---|---|---|---|
| No timer | 0.407 | 0.081 | 0.511 | 19 |
| 3 ms, none | 0.414 | 0.068 | 0.503 | 14 |
| None, 1 ms | 0.390 | 0.089 | 0.513 | 16 |
| 3 ms, 1 ms | 0.385 | 0.069 | 0.516 | 19 |
| 5 ms, 2 ms | 0.372 | 0.055 | 0.515 | 19 |

The best case saves 6% of all CPU and slows every lock hand-over, so neither timer was kept (`experiments/adapter-pacing.patch`). A set-associative status cache would have saved about 2% of the adapter, but could forget a commit within the 30 s that guard against late prewrites, and was dropped.

**The cancelled context was replaced.** It caused three bugs, because merely checking a context counted as a wait, and a command that fell back was counted twice. `command.Options.NoWait` and `engine.ErrWouldBlock` now say the same explicitly. Waiters are woken from the engine's completion callback, so a write that wakes them no longer needs a worker.
