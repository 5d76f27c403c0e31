# The expiry watermark

Unfinished writes no longer stop it: [they protect only their own transactions](delayed-transactions.md).

## Problem

[Eight rules](lock-expiry-after-outage.md) delayed rollbacks after an outage, each with its own detector: lease lapses, timestamp gaps, own and other
adapters' write stalls, heartbeats, failovers, hand-overs and starts. Three known issues came from their interplay.

- All delayed checks ended at one instant. A live transaction that waited for a crashed client's lock lost its own lock at that instant.
  On FoundationDB, after a SIGKILL of an adapter without regions, 8 of 8 such transactions failed after 15.2 s. TiKV commits them.
- Another adapter's stall of over 23 s ended a live transaction.
- Repeated timestamp gaps delayed a rollback by 80 s, and each missing lock again.

## Design

One timestamp in the store bounds the expiry of the locks that may be rolled back. Its one input is each adapter's *progress*, a timestamp that the adapter
commits five times a second at the default priority. To commit a recent one it must read the store, write it unthrottled, and have no old unfinished write.
So every fault has the same symptom, and silence is the safe case. A hand-over or a restart needs no rule, because the state is in the store.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Does it trail or lead the present? | It leads the oldest progress by 1.2 s. | Trailing would delay every rollback of a lock that has just expired by two or three rounds. |
| Who updates it? | Any adapter, in a store transaction, in placement's timestamps | The placement leader, which was the plan. It cannot see that nobody reaches it, and a leader of 955d00c would stop all expiry during a rolling upgrade, so the adapters would have needed the same code as a fallback. |
| How does a waiter survive? | The watermark never jumps, so locks expire in their order, with half of the distance that they have on TiKV. | Protecting the check's `caller_start_ts`: `CheckSecondaryLocks` has none, and the caller's primary lock can be on another adapter. Stopping after each released check: continual readers would keep it from catching up. |
| How fast does it catch up? | Twice the speed of time, or its lag in 6 s | A fixed 2 needs an hour after an hour's outage. A fixed 4 leaves a waiter 0.75 s, which is three rounds. |
| Where does an outage stop it? | 1.2 s after that outage's start, with one hold for each outage | At its present value: a series of outages would starve all rollbacks. |
| A stall that never ends | It lags by at most 45 s, just above client-go's 40 s of retries. | No limit keeps every crashed client's locks in the cluster. A failover of the stalled adapter does not help while witnesses or a shard are missing. |
| A missing lock | The longest TTL of the transaction's other locks, asked of all adapters only while the watermark lags | "Just expired" makes serial checks add their delays. `start_ts` plus 3 s ends a long transaction. Holding the status check of an expired async primary lock instead also delays complete async commits. |

The first idea was that a fixed rule for missing locks would make that query unnecessary. Each such rule breaks one of two existing tests, so the query stays.

The first version counted every ended write as progress, and passed the test of a 30 s stall. On real processes, with an adapter and two placement members killed for 35 s,
the lag stopped at 23 s. A write that waits for witnesses fails after 5 s, so progress trailed by only 5 s, and each hold ended 16 s after its write. A stalled write that fails
now counts until its retry has succeeded. The watermark then stood still for that whole run. `freight` failed no transaction in it, with either version or with the eight rules.

## Results

| Case | Eight rules | Watermark |
|---|---|---|
| Waiters after an adapter's SIGKILL, on FoundationDB, one run each | 8 of 8 fail after 15.2 s | 0 of 8 fail; they commit after 12.3 s |
| Another adapter's stall that a live transaction survives | 23 s | 45 s |
| 20 serial checks, with timestamp gaps of 4.6 s in every 5 s, in virtual time | 80 s for the first | under 25 s for all |
| A lock that expired before the outage | could wait up to 20 s | does not wait |
| Each write | two clock reads, two atomic additions | two atomic additions |
| Each idle adapter, a second | 4 store reads | 5 reads and 5 commits |

## Costs

The ported tests keep their faults and their late commits. These expectations changed, and all concern how soon a crashed client's lock goes.

- The watermark is one value, so the longest of the old delays now applies on every adapter. Other adapters used to stop waiting 2 s after a pause of one.
- Catching up takes time. After a stall of 45 s, a lock that has just expired waits until 41 s after the stall's end, against 20 s. After a stall of 3 s, the delay is 1.8 to 3.5 s against 2 s.
- During a stall that never ends, crashed clients' locks last 45 s longer, against 20 s.

Two protections are shorter. The longest recovery period is 16 s instead of 20 s, so that the lock of a client that crashed at the start of a 25 s outage still goes within 20 s of its end.
And a stall of one adapter among several protects that adapter's own locks for 45 s, where it had no limit.
