# Delayed lock requests

## Problem

A request whose transport failed may arrive at any later time. A normal lock request is then harmless, because any newer record fails it.
A fair one passes that record and takes the lock "with conflict". TiKV guards against this with a `for_update_ts` constraint in the prewrite,
but client-go sends one only for a key whose *last* lock was fair. If a retried statement locks two rows, it leaves fair mode, and the first attempt's
delayed request goes unguarded. An independent tester (a model) showed three failures with unchanged client-go, on FoundationDB and on TiKV v8.5.8:

1. After T and then U have committed a key, T's delayed lock request and prewrite lock it again with T's value. U's write is lost, or the row and garbage collection fail for good.
2. T's lock expires and U commits. T's delayed request takes the lock again, and T commits over U.
3. The delayed request locks a former primary key. A client that has cached T's outcome never checks that lock, and retries without end.

## Decision

The adapter cannot tell a delayed request from a first one, so it grants the lock as before. **A lock with a conflict protects nothing until its client
shows that it knows the lock's `for_update_ts`.** A constraint shows that, and so does a lock request at or above that timestamp, which clears the lock's conflict flag.

Why that suffices: let A be the timestamp at which the client last got the key's lock. No request of T for that key has a `for_update_ts` above A.
Any commit that T has not seen is above A, and so is T's own. A request that takes the lock after such a commit therefore sets the flag, with a timestamp above A.
No request of T can clear it, and no constraint of T matches it. The prewrite fails as if the lock were missing, or finds T's commit record and writes nothing.

A normal request *below* its own flagged lock now gets the write conflict that it would get on a free key. This fourth failure needs no expiry:
the retry releases the key, U commits, the delayed request locks it, and the retry's own request succeeds with the value from before U.
The prewrite's rule alone would fail that transaction. The conflict only repeats its statement, and returns no stale value.

For failure 3, the adapter's [own status check](bugs/delayed-fair-lock-blocks-row.md) now also removes a pessimistic primary lock that expired over 4 s ago,
once one request has waited 4 s. A client that does check such a lock removes it first, and so keeps TiKV's answers.

Nothing new is stored. A fair lock and its prewrite read nothing more; the only new read is the newest record in the fourth case.

## Other delayed requests

| Request | Why it gives no lock back |
|---|---|
| Normal or shared lock | A commit that T has not seen is above its `for_update_ts`. Without one, the lock is as good as the lost one. |
| Fair waiter that is woken late | It runs the same rule, and gets the flag. |
| Prewrite on a free key | It amends a missing lock only if the key has no record since `start_ts`. Keys without a lock have [their own rule](bugs/late-prewrite-after-own-commit.md). |
| Flush | T's commit record is a conflict, and its rollback record is protected. |
| Heartbeat | It creates no lock and keeps the flag. |
| Pessimistic rollback | It can only make T lose a lock. |
| Any of them after garbage collection | [Refused below the safe point](bugs/prewrite-delayed-past-garbage-collection.md). The flag needs no record. |

`TestNoOrderOfDelayedRequestsLosesAWrite` runs all 3,024 orders of a retried statement, its rollback, three delayed requests and another writer, in four variants.

## Options

| Option | Result |
|---|---|
| Refuse a flagged lock only if it is above the prewrite's `for_update_ts` (the report's lead) | Built as an injected bug, which the order test catches: a later statement on any other row raises that timestamp past U's commit. |
| Refuse every flagged lock without a constraint, and never clear the flag | Also an injected bug. TiKV keeps the flag when a normal request locks the key again, so a correct retry would fail whenever it overtakes its own asynchronous rollback. |
| Keep TiKV's flag, and compare the lock's timestamp with the newest record | Not built. A foreign rollback record fails a correct transaction, and so does a `for_update_ts` that equals an async commit's timestamp. Garbage collection can remove the record. |
| Refuse the delayed request if the key has T's commit record | Not built. It misses failure 2, and each fair lock of a hot row would search all records since its `start_ts`. |
| Write a record when a pessimistic lock is removed | Not built. Statement retries lock such keys again, and the records would be write conflicts that TiKV does not give. |
| Expire the former primary's lock at the blocked request's own timestamps, which needs no clock | Not built. client-go repeats a request with the same timestamps, so one that began before the expiry would never end. |

## What failed

- The test of 2,000 fair waiters hung: it prewrote without client-go's constraint, so its first waiter kept the lock. A client that locks fairly must send constraints or lock again.
- The order test misses a bug in which a request *below* the lock clears the flag. That takes two delayed fair requests before a prewrite without a constraint, so it has its own test.

## A lock outside an async commit

[The simulation](delayed-request-checks.md) then hung in about one of 700 seeds. T's statement drops key K, T commits its other keys with async commit, and the delayed request locks K. A client that has resolved T keeps T's primary lock in its status cache. For each further lock of T it resolves that lock's keys again, before it looks at the lock's type, so it never removes K's lock and retries without a backoff. A lost `KVPessimisticRollback` leaves the same state.

At the threshold of 4 s the adapter now does for a secondary key what a client without that cache entry does: a status check on the primary key, and a pessimistic rollback. Using the check's own `current_ts` keeps the deferral after an outage, which a decision from the lock's TTL would bypass. The age threshold does not apply, since each attempt on a long transaction's locks would then call another adapter. A waiter behind one live holder costs one such call every 4 s, on a new connection; that was not measured, and [the check has since moved to the background](bugs/calls-between-adapters-blocked-commands.md).

The first version skipped the members of shared locks, and a tester's writers then sent 5,000 to 26,000 requests in 60 s without a result. Each pessimistic member now counts as a lock of its own.

## A shared lock on another transaction's primary key

T commits its primary key P and stops before its secondary S. V takes a shared lock on P and stops. TiKV v8.5.8 answers every status check of a key with a shared lock with `primary_mismatch`, and readers never remove V's lock, so reads of S and garbage collection fail without end. A shared lock without a member of T says nothing about T, so the check now answers from P's records and leaves that lock unchanged. With a member of T the answer stays TiKV's.

## Remaining costs

- 955d00c keeps the flag when a request locks the key again. If such a lock's region moves to this release before a prewrite without a constraint, that transaction fails with `PessimisticLockNotFound`. It writes nothing.
- A delayed request still blocks its row until a status check, and on a former primary key until its TTL ends.
- From reading, not reproduced: a status check can push the `min_commit_ts` of a former primary's lock past T's commit. A region-wide `KvResolveLock` of T then fails with `commit_ts_expired` until that lock is removed, as on TiKV.
