# Lock waits, hand-over and lock storms

All figures here come from a 32-core machine that other work kept at a load average
of 50 to 115. They compare variants; they do not show what an idle machine reaches.

## Hand-over of a hot row

A row with 2,000 waiters is served one transaction at a time, so its rate is the
inverse of one cycle. TiKV releases the lock and then runs the next fair waiter as a
second command, which costs it nothing because pessimistic locks stay in memory.
Here locks are durable, so that design costs a second store commit.

The alternative runs the waiter's rule inside the releasing command, on the same
write buffer. `kvbridge load --workload hot-row --duration 8s`, six alternating pairs:

| Variant | Store commits a transaction | Transactions a second | p99, s |
|---|---|---|---|
| Grant in the release's commit | 1 | 134, 144, 112, 167, 165, 193 | 15.7, 14.2, 16.2, 13.9, 11.8, 10.2 |
| Waiter runs its own command | 2 | 99, 106, 158, 102, 167, 172 | 29.6, 30.0, 19.6, 25.6, 17.7, 17.7 |

The second variant was the faster one in two pairs, in which its store commits took
less time, so the rates are within the noise. The tail is not: without the grant, a
request that timed out and came back can take the free lock ahead of the queue. The
grant stays. The other path remains for a fair waiter woken by the 20 ms timer.

In one run of 181 transactions a second the 5.5 ms cycle was 2.3 ms of store commit,
0.2 ms of adapter, and 3 ms between the grant and the client's prewrite.

## Work for each waiter at a hand-over

TiKV updates every waiter when the holder changes, and sends the detector a cleanup
and a new edge for each fair one. At 2,000 waiters and 300 hand-overs a second that
would be 1.2 million messages a second, so it was not built. The queue stores the
holder once, and the graph has one node for each lock, which one
`replace_locks_by_keys` request points at the new holder.

Wrong guess: redirecting normal-mode waiters too looked harmless, since it only finds
real cycles sooner. Three of 5,000 generated traces then reported a deadlock where
TiKV lets the request wait. Only fair waiters' edges follow the holder now.

Waiters are woken after the write returns, when its latches are already free. Two
hand-overs can therefore report in the wrong order, so each takes a sequence number
under the latch and an older one cannot replace a newer holder.

## Lock storms

Sharing one answer between concurrent status checks was rejected. They are rarely
identical, because each has its own `current_ts`, and an answer computed before a
request arrived is not linearizable. They queue on the primary key's latch instead,
where only the first one writes. A push goes to `current_ts`, which covers the
readers queued behind it.

A resolution step skips keys whose lock is gone, so 500 readers of one transaction
with 600 locks cause 4 store commits with or without further coalescing. Making
followers wait for the first resolver saves their scans and latches: 30 runs of that
test took 1.51, 1.49 and 1.43 s of CPU with it, and 1.67, 1.67 and 1.68 s without.

`lock-storm` with 1 million locks and 2,000 readers took 30 s and 35 s, with about
20,000 store commits for 700,000 status checks and resolutions. It was bound by CPU
on the loaded machine: the second run used 81 s in the adapters, 83 s in the front
ends and 71 s elsewhere. Point lookups in the lock table (13%) and the record cache
(11%) were the largest items in the adapters' profile.
