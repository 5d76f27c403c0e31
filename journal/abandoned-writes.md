# Writes whose client has left

## Problem

TiKV's Java client 3.3.5 gives each call 200 ms. Its two-phase commit of 50,000 rows of 1 KB failed on FoundationDB after the primary key had committed, and left thousands of locks. On TiKV the calls time out too, but a retry succeeds.

TiKV's scheduler never looks at the call. It drops a write only at `max_execution_duration_ms`, or 24 hours without it, and checks that during the latch wait and before and after the rule. The adapter passed the call's context to every wait, so each retry started over.

## Steps

Four runs each, on one machine at a load average of 30 to 50, with three adapters.

| Adapter | Passed | Time | Mean `KvCommit` |
|---|--:|--:|--:|
| 955d00c | 0 | Fails after 37 to 40 s | 0.21 s, the client's timeout |
| A write ignores its call's cancellation | 0 | Fails after 37 to 39 s | 2.2 s |
| And a retry caches the heads that it reads | 4 | 4 to 9 s | 0.45 s |

**I expected the first step to be enough.** It let the commit finish, but the client never learned that. A large commit caches no head, so each retry read up to 20,000 rows from the store, which took over 200 ms. The retries now also ran to their end, and queued behind each other.

| Ways to make a retry fast | |
|---|---|
| Answer from the cache of committed transactions | Inexact: TiKV refuses a key that the transaction never locked. |
| Remember the outcome of abandoned requests | Another table with its own bound, and wrong after a range deletion. |
| Cache what a write publishes after its client has left | Misses a commit that ends just before the client's timeout. |
| **Cache the heads of keys without a lock** | Chosen. A commit finds no lock only if it is a retry, so first attempts still evict nothing. |

A region whose lock table has spilled reads every lock and head from the store, so there a retry stays slow.

## Bounds

An abandoned write keeps its admission budget until it ends, so the class's budget bounds them all. Range deletions and flashbacks had no budget, and now reserve one. A bulk write leaves its queue at `max_execution_duration_ms`.

The waits that hold no budget still end with the call: for a lock, a deferred rollback or another resolver. So do the overload queue and the wait for a region to open, where TiKV would have answered with a region error.
