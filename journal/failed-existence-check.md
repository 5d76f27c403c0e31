# An optimistic async commit falls back to two phases

## Problem

An optimistic transaction that inserts and then deletes a key sends `CheckNotExists` for it. That mutation takes no lock, and client-go omits it from the primary lock's secondaries. If it is in a batch of its own, the locks of the other batches make the transaction committed for any resolver, whatever the check answers.

An independent tester (a model) found it. Three schedules gave the same rows on TiKV v8.5.8 and on kvbridge, and `Commit` returned the duplicate-key error in each:

| Schedule | Rows of 2 with TiKV's answers | With the fallback |
|---|--:|--:|
| The check arrives after the TTL | 2 | 0 |
| The check is prompt, and the rollback arrives after the TTL | 2 | 0 |
| The rollback of the primary key overtakes a resolver | 1 | 0 |

The cause was first left to client-go, because the fallback changes TiKV's answers to ordinary transactions. But a transaction that commits in part breaks a promise, so the default must prevent it.

## What client-go does

| Event | Reaction |
|---|---|
| Every prewrite answers a nonzero `min_commit_ts` | Reports success at once, and commits in the background. |
| Any prewrite answers `min_commit_ts` 0 | Gets a timestamp and commits the primary key before it reports success. |
| A batch gets a key error, or exhausts its backoff on locks or region errors | Cancels the other batches and reports a failure. |
| The batch that fails first has also had a transport failure | Reports an undetermined result, and rolls nothing back. |
| After a failure | Rolls back the primary key's batch, and the other keys only if that succeeds. |
| A resolver finds an expired async primary lock and all secondary locks | Caches the commit, reads through the locks, and then commits all keys in parallel. It only logs a key error. |

## No fix keeps TiKV's answers

Let A write some keys. Let B write the same keys and check one more in another region. Their other requests are equal: `txn_size` counts only the batch's region, and a small transaction's TTL does not depend on its size.

1. With TiKV's answers A's client reports success, and can then crash. So a resolver must commit A.
2. While B's check has not arrived, the servers cannot tell B from A. So a resolver commits B.
3. B's check need never arrive. Its region can be unavailable until the backoff ends. B's client then reports a failure, with no answer that a server could have chosen.

So only `min_commit_ts` 0, for A too, keeps a reported failure from committing.

## Options

| Option | Result |
|---|---|
| Settle the outcome at the primary key before a failed check is answered | Not built. It does nothing for a check that never arrives. For one that does, a rollback of the primary key is unsafe once any status check has returned its lock, because the resolver decides later, by its own clock. If all locks exist, the only safe outcome is then a commit, against the constraint. A mere reader would make a duplicate key succeed, where TiKV needs a delay of 3 s. |
| Record "aborted" when a check fails | Not built. A delayed duplicate of a passed check can meet a newer write, and would abort an acknowledged transaction. `already_exist` is the same for every duplicate, but a newer write hides it. |
| Answer a late check with success or a transport failure | The report is then right, but the rows are committed against their constraint. |
| Delay resolvers | Only moves the deadline. |
| A switch for the fallback, off by default | The default would commit in part. |
| Clear `use_async_commit` in the request | A retry that finds async locks, from an adapter of an earlier release or with the switch, would answer 0. The client and a resolver could then commit at different timestamps. It also breaks client-rust. |
| Fall back only on the primary key | One answer of 0 suffices, so this looked narrowest, and was the first design. But after a read at a future timestamp a secondary async lock has a `min_commit_ts` above the client's commit timestamp. The primary key then commits and the secondary key cannot. |
| **Answer as if `max_commit_ts` were exceeded** | Chosen. It is TiKV's own fallback, so it adds no state that clients have not seen. |

The fallback spares every request that cannot have the bug:

- A one-phase request holds the whole transaction, checks included.
- A pessimistic transaction has no `CheckNotExists`.
- A request without `max_commit_ts`. TiKV never falls back for it, and client-rust, which leaves it 0, would acknowledge a commit at timestamp 0. That client lists its checked keys among the secondaries. This is from its source, and was not run.

Each lock decides by its own flag, so adapters with and without the fallback can run together. A transaction is safe if any of its locks has fallen back.

## Cost

`freight`'s `book` is 10% of its transactions, and 20% of the `month-end` mix. These are the counts of 200 serial calls on three adapters, with an in-memory store whose commits take 2 ms, in three alternating runs each. No call had a single batch.

| For each `book` | TiKV's answers | Fallback |
|---|--:|--:|
| Prewrite requests | 3.1 | 3.1 |
| Commit requests | 3.1 | 3.1 |
| of which before the acknowledgment | 0 | 1 |
| Timestamp requests | 2 | 3 |
| Store commits | 6.23 to 6.24 | 6.24 to 6.27 |
| Serial round trips in `Commit` | 2 | 4 |
| Serial store commits in `Commit` | 1 | 2 |

The last two rows follow from the others. The mix gains 0.1 timestamp requests a transaction and no command. Neither rate nor latency was timed.

Two costs have no count. The secondary keys stay locked for one timestamp and one commit longer. And a transaction whose commit is delayed past its TTL can be rolled back by a reader, where an async commit would have succeeded.

## Proof

`TestEveryCommitOrderIsAtomicAndReportedCorrectly` searches all states of one transaction with two writes and a check, on the adapter's real commands. Its events are each prewrite, any number of unanswered duplicates, a client that gives up, commits, rollbacks, each step of a resolver, a newer write or older lock on the checked key, and garbage collection. In each state the client and the resolver crash, and a second resolver finishes. It finds no violation in 1,097 states, nor in 773 more that start with [a divided one-phase commit](divided-commit.md). With the switch it finds the partial commit in 7 events.

The client and the resolver in that test are written from the table above. `TestFailedExistenceCheckCommitsNoRow` runs the three schedules through client-go itself.

The shortest such order needs no failed check, which led to [the same bug in pessimistic transactions](abandoned-async-commit.md).
