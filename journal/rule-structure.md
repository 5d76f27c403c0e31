# How the rules read and write

## Own writes

The scheduler's writer reads its own writes, and the first plan was to write through
it. TiKV's commands read a fixed snapshot instead, except that commit and rollback see
their own lock changes. That shows when a request repeats a key: the last mutation of
a prewrite wins, and a commit fails with `TxnLockNotFound`. So `txn.Batch` collects
the writes and applies them at the end. The same list gives the Raft entry size, turns
locks into records for one-phase commit, and names the waiters to wake.

## What is left out

`last_change` and `gc_fence` are not stored. The first is a read shortcut that the
head record replaces, and the second guards against a race with compaction that
latched garbage collection does not have.

TiKV skips the constraint check of a large optimistic prewrite if its key span is
empty. Finding that out is a range read, and the only visible effect is that `Fast`
assertions are skipped. The span is read only after such an assertion has failed.

## What the model found

The rules and the model were written separately from TiKV's source. The differential
test found these errors in the rules:

- A region-wide resolution that failed had already marked its transaction as committed
  in the status cache.
- `RawBatchPut` kept the pairs beyond the end of its TTL list.
- A reverse `RcCheckTs` scan reported a newer record that TiKV misses behind 16 older ones.
- Of two waiting requests of one transaction, the older one became the deadlock victim.
- The edges of normal-mode waiters followed a new holder ([lock-waits.md](lock-waits.md)).
- Two states that crash TiKV got an answer instead of an error.

It found one in the model: a deadlock for a transaction that waits for itself twice.

Of 26 deliberate bugs, 700 traces first caught 25. The survivor dropped the overlapped
flag when an async commit lands on a rollback's timestamp, which takes four exact steps.
With that sequence added to the generator, all 26 are caught.

## Cost

Under `freight`, the code of `txn`, `command` and `lockwait` took about 3% of the
adapters' CPU samples, not counting the scheduler, allocation and gRPC below it. It was
not tuned further.
