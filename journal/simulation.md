# A seeded simulation in virtual time

## Problem

Races were tested one by one, and thinly where a command meets a split, a move or a crash. A prewrite that deadlocked with a split had passed 1.1 million recorded transactions of the fault suite: no workload sent such a prewrite, and a fault there costs several seconds of real time. The commit log adds many more interleavings of that kind.

All times below are from a 32-core machine with a load average of 60 to 200. They show orders of magnitude only.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What runs | A prototype called `command.Service` directly and copied the server's inline fallback. | Whole `adapter.Node`s over gRPC on pipes. The prototype had no garbage collection and could not see a bug in `server/inline.go`. The cost is three optional fields in `adapter.Config`. |
| The client | A small client of our own, or client-go | client-go. The history checker already drives it, and lock resolution need not be written again. Its transport and health check take no dialer, so the first is replaced and the second is answered through its `injectLiveness` failpoint. |
| Placement | The real member embeds etcd, which needs sockets and files. | The real router, with timestamps and safe points in memory |
| Parallel seeds | Bubbles in one process, or a process for each seed | Processes. client-go coalesces `ResolveLock` in a package-level table, keyed by region and timestamp, and all bubbles start at the same time. A panic also names its seed, and a deadlocked cluster need not be shut down. |
| Exact replay | Would need control of the scheduler, `select` and map order | Not attempted. Of the 7 seeds in 200 that met the deadlock, 3 met it again after an unrelated change of the engine. `-repeats` reruns a seed. |
| Mix of faults | All kinds in every run, or a random subset | A subset. A crash clears a deadlock or a wrong cache entry before anything observes it. |

The history checker's rounds have five keys and end before the safe point reaches them. The tables were added for what that leaves out. With one writer for each table, the expected contents are known without a search.

## What it finds

| Bug | Seeds |
|---|---|
| The deadlock of a prewrite with a region change, before its fix | 7 of 200 failed |
| The same after drains got a deadline, which freed the region change but not the prewrite | 10 of about 230 failed |
| A stale read contradicted by a delayed one-phase commit, before its fix | 3 of about 300 failed; none of 1,200 after the fix |
| The ten injected bugs of the adapter, before the commit log | Each by seed 25 |
| Six more, tried once: no conflict on the commit marker, no replay of intents, a cache that outlives a range deletion, collection of the newest version, of 100 ms above the safe point, and of live staged chunks | Each by seed 24 |
| No lease check *after* a read | **Not found** in 600 seeds. The check before the read remains, and a read at a fixed timestamp that passed it is probably right anyway. The workloads have no raw reads and no reads at the maximum timestamp. |

On the first version of the commit log, 2,400 seeds with 3.2 million recorded commands had no failure, and twelve injected bugs were each found by seed 92.

## Preemption

Reviews by reading found races that thousands of seeds had missed, because a goroutine in virtual time runs until it blocks. `-preempt` compiles the adapter with a mutex that can sleep before it locks and after it unlocks. A run selects one call site in 16 and pauses there often. Hooks in the product were the other option; they cover only the races that someone has thought of.

| Adapter | Without pauses | With pauses |
|---|---|---|
| Injected: the lock is removed before the cache has the new head | None of 200 seeds failed | 10 of 184; a prototype had 10 of 118 |
| Injected: `max_ts` is read before the range's mutex | None of 200 | **None of 200**, with the prototype |
| Unchanged | | None of 1,000, and none of 800 with the prototype |

The first version replaced only the adapter's mutexes. The topology catalog calls the adapter under its own, so 10 of about 200 seeds stopped virtual time. Pauses also need a workload that has the race: none is aimed at a rollback whose start timestamp equals an archived version's commit timestamp.

## Wrong guesses and failures

- **Stale reads of the tables did not find the stale-read defect** in 300 seeds. One reader and one writer on hundreds of rows rarely meet. The same reads on the history checker's five keys found it.
- **The linearizability search did not end** in 2 of 1,500 seeds, and reached 8 GB. Its timeout is virtual and cannot expire while it computes. We suspected unanswered commands, but the two slow searches that we then captured had none. A reader that meets a lock sends one `ResolveLock` for each retry. With a network much faster than a commit, some 30 identical ones overlapped, and the search tried their subsets. They are now merged into two. In the next 1,200 seeds no search took 100,000 steps; the limit is 5 million.
- **The first merge compared whole responses**, and stopped working when responses gained execution times.
- **A lease that never expires was not found** in 600 seeds. Every writer waits for the commits of an owner that is cut off from the store, so nothing is written through its successor. `readFromDeposedOwner` now does that with clients of its own.
- **The race detector reported client-go itself** in 2 of 16 seeds: the callers of a coalesced `ResolveLock` share one response and modify it. The simulation's clients no longer coalesce.
- **A recovered panic was invisible**: the client saw a transport error, and its retry succeeded. The run now fails on such a log line.
