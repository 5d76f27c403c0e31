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

## Thread pools of three nodes on one machine

TiKV sizes its pools for a machine of its own, so the first comparison may have understated it. We ran `freight` on
5 million rows with 256 sessions in a closed loop: a restart, 14 s of warm-up and 10 s of measurement, in alternating order.
Each node had 5 GiB of block cache, a third of what three adapters and six FoundationDB storage processes have.

**Other work kept the load average of the 32 cores at 39 to 235.** Rates went from 226 to 6,289 a second with that load and decide
nothing. CPU a transaction moves with it too, so the last column divides it by the front ends' CPU in the same run.

| Set-up | gRPC, scheduler, read, store, apply and I/O threads | Server CPU, ms a transaction | Ratio |
|---|---|---|---|
| TiKV's defaults for 32 cores | 14, 8, 25, 2, 2, 1 | 3.03, 2.97 | 3.5, 3.5 |
| Larger Raft pools | 6, 6, 8, 3, 3, 2 | 4.59, 2.29 | 3.4, 2.8 |
| `--cores 8` | 5, 4, 6, 2, 2, 1 | 2.35, 2.50 | 3.2, 2.5 |
| The same without an I/O thread | 5, 4, 6, 2, 2, 0 | 2.25, 2.00 | 2.4, 2.6 |
| `--cores 8`, each node pinned to 8 cores | 5, 4, 6, 2, 2, 1 | 2.28, 2.70 | 2.2, 2.4 |
| `--cores 8` with `enable-async-apply-prewrite` | 5, 4, 6, 2, 2, 1 | 2.82, 2.25 | 2.2, 2.4 |
| Medium pools | 3, 3, 3, 1, 2, 1 | 1.97, 1.89 | 2.0, 2.4 |
| The same with asynchronous apply | 3, 3, 3, 1, 2, 1 | 1.95, 2.19 | 2.5, 2.4 |
| That with one gRPC thread less | 2, 3, 3, 1, 2, 1 | 1.93, 1.97 | 2.1, 2.2 |
| `--small-pools`, chosen | 2, 2, 2, 1, 1, 1 | 1.56, 1.58, 1.85, 1.93, 2.59 | 2.0, 1.9, 2.2, 2.3, 1.8 |
| The same with asynchronous apply | 2, 2, 2, 1, 1, 1 | 1.72, 1.78, 2.28 | 1.8, 2.2, 1.8 |

At an offered 4,000 a second, small pools used 2.13 and 2.56 ms, and `--cores 8` 3.23 and 3.25 ms. Those runs were meant to compare
p99, but four of six fell behind on the busy machine, so the effect of asynchronous apply on latency is unknown.

At 6,100 a second with small pools, the busiest node's apply thread used 0.54 cores and its two gRPC threads 0.92. By extrapolation they
saturate near 11,000 a second. Bulk writes were not measured with them, so the flag is off by default.

The double balances leaders by query rate. In one 20 s sample with `--cores 8`, the nodes got 9,400, 6,500 and 8,700 requests a second, and
their CPU use was within 10%. When it runs as root, TiKV raises its priority to nice -1; kvbridge does not.

## Workloads and faults on TiKV

All eight workloads ran on TiKV without an error or a violation, once without faults and once with
one node killed for 5 s. The runs were small: for example, `freight` had 20,000 rows at 300 transactions a second, and
the lock storm 100,000 locks.

| `check-history --tikv` on TiKV | Transactions | Violations |
|---|---|---|
| 150 s with splits and leader moves | 23,048 | 0 |
| 180 s, also with four node kills and a restart of the PD double | 24,178 | 3, each after a failover, on a key with a pessimistic lock |
| The same with `pessimistic-txn.in-memory` and `pipelined` off | 16,283 | 0 |

The flag omits what TiKV is known to fail, and accepts reads that report the lock of a running prewrite, which TiKV shows from memory.
The checker requires acknowledged locks to survive a crash. kvbridge promises that, and TiKV's defaults do not.

| Failure | Cause | Evidence on TiKV |
|---|---|---|
| An undetermined commit | The protocol: client-go's retries end during an outage. | `freight` reported them while two nodes were down for 100 s. Its final check found no violation. |
| An undetermined commit after one crash | client-go keeps a prewrite's transport error, and takes any later error of that prewrite for an unknown outcome. | Six node kills under load gave 13. |
| `InvalidReqRange` from a reverse scan | client-go finds the region below a bound with two calls to PD, and a merge removes the bound between them. | `test/reference` reproduces it on both engines. |
| `TxnLockNotFound` after a blocked prewrite | client-go sends no heartbeat for a small optimistic transaction, so its primary lock expires after 3 s. | `test/reference` reproduces it on both engines. |
