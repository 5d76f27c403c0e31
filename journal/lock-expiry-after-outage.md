# Lock expiry after a store outage

[The expiry watermark](expiry-watermark.md) has since replaced these rules.

## Problem

FoundationDB needs 17 to 19 s to recover from a frozen master or log. Afterwards, 22 of about 3,400 `freight` transactions failed with
`PessimisticLockNotFound`. A pessimistic lock lives 20 s unless a heartbeat extends it, and a heartbeat needs a timestamp and a store
commit. So live transactions came out of the outage with expired locks, and their waiters rolled them back, correctly by TiKV's rules.

## Options

| Option | Outcome |
|---|---|
| Stop the timestamps' physical time during an outage | Not built. Timestamps would trail the wall clock for 20 times the outage, which breaks stale reads of recent times. |
| Extend TTLs in the adapter | Not built. The answers would differ from TiKV's. |
| Delay a status check that would roll back, for as long as the lease had lapsed, up to 10 s | 3 failures in one of four runs |
| The same, up to 20 s (chosen) | No such failure in eight runs |

A delayed check gives the answer that TiKV would give to a later request. It runs again every 100 ms, so it ends as soon as the
owner sends a heartbeat or finishes. The cost is that a crashed client's locks last up to 20 s longer after an outage.

The wrong guess was that one heartbeat interval, 10 s, is enough. A lock request that waited through the outage carries a TTL from
before it, and client-go starts the heartbeat timer only when the lock is granted. The three failures came about 11 s after the recovery.

[Failovers, restarts and write stalls](bugs/live-locks-expire-after-failover.md) were added later.

## Still open

One of those eight runs failed in another way, at a load average of 330: 18 transactions failed, and those logged were `hot-account`'s,
at the 50 s lock wait timeout. Its 50 waiters had lost 18 s to the outage and then got less than one hand-over a second. The run of
that case before the change also reached 50 s. The same test passed, unchanged, at a load average near 100.

## Recovery from a killed process

p99 of about 6 s looked like a miss of the target, which allows FoundationDB's own recovery plus 1 s. It is the outage itself, seen
by the transactions that began at its start. With a probe that commits directly, in the last four runs:

| Killed | FoundationDB's outage | Slowest transaction |
|---|--:|--:|
| log | 5.85 s, 4.70 s | 7.41 s, 5.92 s |
| master | 4.55 s, 4.61 s | 6.07 s, 6.43 s |

The first whole second after each outage carried three to five times the offered rate. The slowest transaction is 1.2 to 1.8 s
behind the store while that backlog drains, and was up to 4.1 s behind at a load average of 200. So placement and the leases were
left as they are. The timeline has a resolution of 1 s, and the rate was only 300 a second.

## Timestamp outages

A frozen placement leader stops timestamps for 3 to 4 s while the store and all leases are fine. A prewritten transaction then cannot get its
commit timestamp, its 3 s lock expires, and once in 14 freezes a waiter rolled it back. Each adapter now fetches a timestamp every 200 ms and
treats a gap of 1 s as an outage, with the same delay of rollbacks. The delay is twice the gap, because each client finds the new leader
through its own 3 s timeouts.

A client can find the new leader before the adapter does, so the delay must also apply while the gap is open. But an adapter that alone is cut
off from placement would then never expire a lock. So a gap of more than 20 s earns one delay of 20 s, from the first check that arrives.
This was tested in virtual time only; the original failure was too rare to show a difference in a few real freezes.
