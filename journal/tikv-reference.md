# Real TiKV as the reference

The model and the adapter were two readings of TiKV's source. Where both misread it, or where the model has no
rule, no test could fail. A running TiKV closes that gap, but it needs a placement driver, and real PD was not available.

## The PD double

| Option | Result |
|---|---|
| Our placement service | Not tried. Its regions have an owner and no Raft state, and it would put our code on both sides of the comparison. |
| A stub of etcd's key-value service | Not tried. Replay needs key versions and `migrate` needs transactions, so the stub would grow. |
| Embedded etcd with `pdpb` on its port | Chosen. etcd was already a dependency. |

Regions are not stored, since TiKV reports them again after a restart. Commands go out at once and are repeated
every 200 ms; waiting for the next heartbeat would have cost seconds for each leader move.

TiKV rejected one thing in the first version: `AddLearnerNode` needs the learner role on the peer too. A cluster then
started in 5 s, with about 380 MB for each node. Readiness waits for each store's second heartbeat, because the
reply to the first opens the feature gates; until then `last_change_ts` and in-memory locks are silently off.

`--for-replay` turns in-memory locks off because answers depend on where a lock is. With three shared holders and two
exclusive locks, `ScanLock` with limit 2 returned two keys and all three holders. After a leader transfer, which
writes the locks, the same request returned one key with two holders. kvbridge always gives the second answer.
Imitating the first would mean tracking which locks TiKV would still hold in memory, so we did not.

## What the direct comparison found

No value, lock or commit outcome differed. These did, and were fixed:

- The texts for keys outside a region, inverted ranges, atomic raw writes and a split's stale epoch.
- Without a context, a write that takes no snapshot gets `RegionNotFound`, not `StoreNotMatch`.
- A follower serves `MvccGetByKey` and `MvccGetByStartTs`.
- Entry sizes were 2 bytes short, and 4 for a one-phase commit: the header has the term and a flag.

Wrong guess: from the source we expected "missing epoch" for a context without one. TiKV copies an empty epoch
into its header, so the answer is `EpochNotMatch`.

TiKV's own answers vary in two places, which the tests retry. A write that finds its latch held gets `NotLeader` even
for a region that does not exist, and a follower reports a flashback that has just ended. A commit of 100,000 keys
in one request had no answer after 60 s, so the limit tests use 4,000 long keys.

## Steps of a region-wide resolution

Resolving 40 holders of shared locks on 256 keys failed with `RaftEntryTooLarge`: we wrote each set once for each
holder, and ended a step only at 256 keys. TiKV ends one at 256 holders or 32 KiB. A key error keeps the earlier
steps, so the boundaries are visible.

| Option | Result |
|---|---|
| Skip the size check | Succeeds, but keeps other keys than TiKV after an error. |
| One store commit for each of TiKV's steps | Exact, but with 255-byte values a commit holds 104 keys instead of 256. |
| Several whole steps in one commit | Chosen. It is exact, and that commit holds 208 keys. |

Wrong guess: that TiKV resolves this case. With its defaults it panics in its resolved-timestamp thread as soon as one
step writes records for two holders of a key. Our first version also never ended a step inside a set. Replay showed
that the boundary decides which rollback record is collapsed.

## `last_change_ts`

Deriving it at read time is not exact: it depends on the records at the time of locking, and on whether each earlier
prewrite checked constraints. So pessimistic locks and Lock records store it, at about 10 bytes each. TiKV counts through
any number of rollbacks; we stop at 64, because the count reads the store under a latch.

## The history checker on TiKV

The first run reported 24 violations in 8,405 transactions. Each was a get that returned the lock of a running
async-commit or one-phase prewrite, which TiKV shows from memory even if it is never written. kvbridge waits instead, so
the checker had never seen that. With `--allow-memory-locks` it accepts such a lock while a matching prewrite overlaps the read, and the
next run had none in 23,048.

With node kills it reported 3 violations in 24,178 transactions, all after a failover on keys with pessimistic locks.
With durable locks there were none in 16,283.

## Overload without fair locking

`hot-row` at 100 transactions a second, with all nodes frozen for 8 s, had a p99 of 38 s with fair locking and 40 s
without. The machine was busy and the row was saturated before the freeze, so this decides nothing.
