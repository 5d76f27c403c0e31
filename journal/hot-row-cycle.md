# The cycle of a hot row

## Problem

A row serves one transaction at a time, so its rate is the inverse of one cycle, from a grant to the next. `bill` had about half of TiKV's hand-overs, and two runs on a busy machine suggested that the event loops had lowered that further.

## The least possible cycle

Each step needs the answer to the one before. R is a round trip between two machines.

| Step of `bill` | TiKV | kvbridge | Why |
|---|---|---|---|
| Four timestamps | 4 R | 8 R | Each needs [a confirmation](confirmation-rounds.md). |
| The client's two locks, prewrite and commit | 4 R | 4 R | |
| Two locks | in memory | 2 R, 2 syncs | They are durable. |
| Prewrite | 1 R, 1 sync | 1 to 5 R, 1 sync | Only the store may answer it. A commit goes to FoundationDB's proxy, which asks the master, a resolver, the logs and the master again. |
| Release and grant | 1 R, 1 sync | 1 R, 1 sync | Witnesses answer the waiter. |
| **Sum** | **10 R, 2 syncs** | **16 to 20 R, 4 syncs** | 18 R if proxy and master share a machine, and 17 R with the resolver too |
| `hot-row` | 4 R, 1 sync | 6 R, 1 sync | Two timestamps, and a one-phase commit that grants the lock |

With R = 3 ms and a sync of 2 ms, that is 29 hand-overs a second for TiKV, and 15 to 17 for kvbridge. `--trust-clock` would give 18 to 21, and locks in memory as well 22 to 27. **So TiKV's rate is out of reach on such a network** while locks are durable and no clock is trusted, and 2,000 waiters need over 50 s on either. These figures are counted, not measured: the machine's kernel has no `netem`.

On one machine the count matters less than each system's wake-ups.

## Measurements

[`experiments/hotrow`](../experiments/hotrow) times each request in the generator. An otherwise idle machine with 32 cores, FoundationDB with three copies, 50,000 rows and two front ends. The variants' clusters all ran at once, and got load in turn, **for only 1 to 2 s each**. Cells are medians in ms of two rounds, with 20 fair waiters.

| `hot-account` alone | Before | Witness sockets | TiKV |
|---|---|---|---|
| Timestamps | 1.21, 1.30 | 1.19, 1.23 | 0.97, 1.18 |
| Two locks | 1.72, 1.86 | 1.47, 1.57 | 1.00, 1.18 |
| Prewrite | 2.46, 2.41 | 2.56, 2.60 | 1.73, 2.56 |
| Release and grant | 1.18, 1.26 | 1.05, 1.10 | 1.79, 2.66 |
| The client's own work | 0.28, 0.29 | 0.27, 0.28 | 0.23, 0.26 |
| Cycle | 6.89, 7.08 | 6.64, 6.77 | 5.80, 8.00 |

Each column adds one change to the one before it. Cells are hand-overs a second.

| | Before | Witness sockets | No batch wait, no pacing | TiKV |
|---|---|---|---|---|
| `hot-account` | 141, 138 | 150, 145 | 139, 121 | 168, 123 |
| `hot-row` | 592, 381 | 619, 519 | 541, 564 | 353, 349 |
| `hot-account` beside `freight` at 8,000/s | 37, 52 | 44, 73 | 53, 69 | 45, 67 |
| `freight`'s p99 there, ms | 89, 45 | 53, 34 | 54, 29 | 93, 32 |

The third column's change does nothing on an idle adapter, so its first two rows show the noise. **Its gain under load is within that noise too.** Relative to the timestamps of the same run, the grant step fell by a quarter in one round and rose in the other. The hot region moved in two of its runs, which is how the stranded waiters below were found.

| Change | What it removes |
|---|---|
| [Witness sockets](witness-server.md#plain-sockets) | About 0.13 ms from each of three rounds, and a sixth of the server CPU of a hand-over |
| No batch wait | A grant, and a lock of a transaction that is 100 ms old, waited up to 1 ms for the next witness batch. They now have a second allowance of 1,000 batches a second. |
| No pacing | A paced loop adds up to 0.5 ms to a request and again to its completion. An adapter is not paced for 100 ms after a release that leaves eight waiters. The other adapters do not know of the queue, and stay paced. A transaction's age would tell them, but would also end pacing at saturation. |

## Waiters that lost their position

| Cause | Effect | Fix |
|---|---|---|
| The region moved | The waiters stayed on the old owner, which sees no release, until their timeouts. One of 20 waited 1,044 ms, for 59 commits. | The old owner runs their requests again, which gives them `NotLeader`. |
| The store stalled | [They slept in client-go's backoff](bugs/waiter-starves-after-an-outage.md). | The owner holds their requests. |
| The timeout of 1 s | None: the request returns after a round trip, to the position of its `start_ts`. | |

## Serial locks and key errors

| `bench/breadth`, ms each, two rounds | Before | Witness sockets | TiKV |
|---|---|---|---|
| `lock-serial` | 1.29, 1.23 | 1.19, 1.17 | 0.84, 0.81 |
| `duplicate-key-serial` | 1.20, 1.08 | 1.17, 1.00 | 1.20, 1.06 |

A lock takes 1.43 times TiKV's time. The difference of 0.35 ms is one confirmation, one round trip to a witness and its sync, and the goal of 1.2 allows 0.17 ms, which is less than that sync alone. Between machines the ratio tends to 2, which is 4 R against 2 R, plus a sync.

## Many locks

`bench/breadth --run locks/acquire` on FoundationDB, one run each at a load average of 37 to 95. The counts include the table's load and the rollback.

| Locks | Seconds to take them | Adapters' CPU, s | Store commits | Written, MB |
|--:|--:|--:|--:|--:|
| 30,000 | 0.9 | 1.9 | 362 | 8 |
| 100,000 | 3.2 | 7.4 | 1,225 | 33 |
| 200,000 | 3.8 | 11.6 | 2,075 | 52 |

So the cost is linear, also past the lock table's spill. In an earlier run, while the load average rose to 200, 100,000 took 2.7 s and 300,000 took 22 s; that run has no counts.

## 2,000 waiters

They were not timed on a quiet machine. A cycle of 6.7 ms would give a wait of 14 s, and those of 12 to 17 ms beside `freight` 25 to 34 s. One run of each case, at load averages of 200 to 420 and without a violation:

| Workload | Hand-overs a second | Longest wait | Timeouts of 50 s |
|---|--:|--:|--:|
| `hot-row`, fair | 64 | 35 s, for 2,000 commits | 0 |
| `hot-account`, fair | 36 | 51 s | 950 |
| `hot-row`, normal | 12 | 51 s | 891 |
| `hot-account`, normal | 11 | 51 s | 1,753 |

The normal mode collapses. Its failed statements had been repeated about 150 times. When no release follows within 20 ms, TiKV's rule wakes the whole queue with write conflicts, and 2,000 retries probably make the next cycle late too. To skip that wake-up once the first waiter holds the lock would change TiKV's answers, so it was left.

## Not built

| Option | Why not |
|---|---|
| Witnesses answer the prewrite | It would save 1.7 of 6.7 ms. An async commit is decided by its prewrites, so a snapshot of the store could lack an acknowledged transaction. |
| Witnesses answer a normal-mode waiter's write conflict | It would replace a store commit by a witness round. But that write holds no pessimistic lock, and only those may first be durable on witnesses. |
| The prewrite stores the next grant in advance | It saves one witness round, and needs a new lock format. A crash would bring back a lock whose release the waiter has seen. |
| A limit on the queue of a saturated row | If transactions arrive faster than the row serves them, no order avoids timeouts. The expected failure that demanded none now requires the least possible number. |

## Wrong guesses

- That the event loops had slowed the row. On a quiet machine it made 140 hand-overs a second before any change here; on a busy one, 37 to 57.
- That gRPC was half of a witness round. It was a seventh of a lock's time.
