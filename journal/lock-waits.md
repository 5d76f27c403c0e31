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

### Where a cycle goes

Measured later, with pinned nodes and other jobs on 4 to 9 of the cores. Alone, `hot-row`
runs at 208 to 227/s with 2,000 waiters and at 209 to 225/s with 20. Wrong guess: that the
2,000 timeouts and repeated requests a second delay the hand-over on the key's latch.
The 4.2 ms cycle is 1.9 ms of store commit, 0.25 ms of adapter, and 2.1 ms in which the
client fetches two timestamps and sends its prewrite. 500/s would need the whole cycle
in 2 ms. Answering the next waiter before the release is durable would overlap the two
halves, but reveals a write that can still be lost.

`bill` holds the hot account through four store commits, not two: the second account's
lock, the invoice line's lock, the prewrite and the commit. Alone it runs at 61/s. Beside
other traffic, each of them also waited for the commit interval. The other adapters do not
know that the transaction blocks a queue, so its age stands in for that: from 100 ms on, its
writes start a commit at once. Commits in each second beside `freight` at 6,000/s, alternating:

| | `hot-row` | `hot-account` |
|---|---|---|
| Urgent commits | 128, 124, 81; 127, 141, 157 | 47, 42, 50; 48, 50, 40 |
| Without | 121, 105, 126; 127, 139, 129 | 35, 31, 36; 30, 36, 34 |

### Hand-over at a round trip of 2.7 ms

On separate machines, the queue of one account never drained ([fault-testing.md](fault-testing.md#a-queue-that-never-drained)).
The guess was that a queue slows the row down. To test it, a cluster ran in one network namespace, behind a TUN device that
delays each packet by 1.35 ms, and a scratch build of the generator timed each step of `hot-account`. These are means
in ms, from single runs of 18 s on 500,000 rows:

| While the lock is held | 3 waiters, alone | 3, beside `freight` at 2,000/s | 400, beside it | 400, alone, after waits of over 20 s | 3, beside it, locks in memory |
|---|---|---|---|---|---|
| Three timestamps for statements | 11.5 | 21.0 | 20.5 | 11.5 | 22.6 |
| The repeated statement's lock request | 0 | 0 | 0 | 11.8 | 0 |
| The second account's and the line's locks | 24.3 | 26.0 | 25.2 | 23.8 | 9.3 |
| A timestamp and the prewrite | 16.4 | 20.7 | 19.9 | 16.1 | 22.1 |
| The rest: commit and grant | 13 | 14 | 13 | 13 | 14 |
| Hand-overs a second | 15.4 | 12.3 | 12.8 | 13.2 | 14.6 |

- The length of the queue costs nothing. An old `start_ts` causes no history read, because the head bounds its rollbacks.
- After a wait of 20 s, client-go no longer trusts the granted lock's TTL and locks the key again. That fifth durable write
  lowers the rate by 14%, so a row that has fallen that far behind recovers only if it had that much reserve.
  The write cannot be skipped: the prewrite checks the lock's `for_update_ts`.
- Under load a timestamp takes two round trips, because the PD client keeps one request in flight.
- An unqueued `bill` took 91 to 96 ms, so a row's capacity is a little above the inverse of `bill`'s median. On separate
  machines that median was 181 ms before the store commit slowed, which allows about 6 a second against 5.5 requests.
- Locks in memory would gain 19%, and lose locks at a failover. Nothing else in the cycle is the adapter's to remove.

### Lasting overload

A saturated system with enough sessions moves its surplus into the queue of the busiest
row, until the other sessions are few enough for that row to keep up. With 1,024 sessions
and three times the possible rate, no transaction failed in 28 s, and the slowest `bill`
took about 3 s more than the backlog. With 2,048 sessions the longest wait was still
growing after 17 s, at 15 s, so a longer run can reach the 50 s lock wait timeout.

Serving lock holders before new work was not built. The saturated process was the front
end (9.2 of its 11 threads, against 6.6 of the adapters' 9 cores), so a holder's commands
queue where the adapter cannot reorder them. Delaying new work whenever a lock queue is long
would also punish all traffic for one hot row on an idle cluster.

### Status checks without the latch

On separate machines, 6,500 readers of one busy shipment's index entries queued in
`CheckTxnStatus` at about 70 a second ([separate-machines.md](separate-machines.md)). Each
held the primary key's latch through up to four history reads, and the longer it had waited,
the more records lay above its transaction's.

| Option | Decision |
|---|---|
| Answer from the status cache | It has no commit timestamps, and may lose entries. |
| Read the history first, then take the latch | The queue remains, with a goroutine switch for each check. |
| An atomic read of lock and head | It costs every check a store read and a wait for the region's commits. |
| Run the unchanged rule on an ordinary snapshot, and again under the latch if it would write | Built |

A snapshot reads the lock first and the records later, so only two of its answers are used.
One is the transaction's own lock, which holds at the instant of that read. The other is a
final record, which holds from its commit on. An answer that rests on a missing record takes
the latch. The convoy itself was not reproduced afterwards; a test holds the latch and requires the answers.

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
request arrived is not linearizable. Those that may write queue on the primary key's latch instead,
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

### One reader for each set of expired locks

For a batch get, client-go checks the status of each transaction in turn and starts one
`ResolveLock` for each lock; it merges only identical requests that are in flight together.
In `lock-storm`, 20 readers meet each transaction at once, and each of them does all that.
The adapter may not resolve locks itself, since that would change answers. It may answer
late, so it tells one reader and runs the others again afterwards.

| Version | Status checks, thousands | Resolutions, thousands |
|---|---|---|
| Every reader is answered | about 700 together | |
| Claims on transactions of 16 keys or more | 71, 98 | 85, 113 |
| The same with a wait limit of 10 s, on an overloaded client | 167 | 152 |
| Claims on all transactions, wait limit 30 s | 71, 36, 34 | 92, 68, 67 |

The floor is 26,000 of each, one for each transaction and region. Two wrong guesses: that
small transactions need no claim, although a region boundary makes many of the storm's
transactions small and their readers then ran unlimited; and that 10 s is enough, although
the limit then released all readers at the worst time. [bulk-work.md](bulk-work.md) has the
times.

What remains is 100 to 140 CPU-seconds over all processes, much of it for the 2 million rows
that are read and the 1 million that are rewritten on three replicas. Within 10 s that is 10 to 14 cores,
which `freight` at 15,000/s does not leave on a machine of 32.

A hash map beside the lock table's tree cut its lookups from 1.48 to 0.34 s in a profile of
300,000 prewrites and resolutions. Deletions from the tree then miss the cache, so the
table's total fell by only about 15%. Reads get the whole gain.
