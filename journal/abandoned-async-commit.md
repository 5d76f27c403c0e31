# A check of secondary locks decides the primary key first

## Problem

[The search of all commit orders](failed-existence-check.md#proof) found a partial commit that needs no failed check: only a client that rolls back although all its async-commit locks exist. client-go does that if a prewrite's reply is lost, the region splits, and a divided part then exhausts its backoff, because the parts forget the transport failure. Its rollback takes the primary key, while a resolver that has seen all locks commits the others.

A pessimistic transaction committed 1 row of 2 through client-go. A random client of an independent tester (a model) then showed 14 partial commits in 45 s. Neither was run on TiKV. Optimistic transactions have no async-commit locks, so they are not affected.

## Design

A resolver decides to commit only after `KvCheckSecondaryLocks` has reported every secondary lock. Before the adapter reports a pessimistic async-commit lock there, it therefore resolves the transaction itself, primary key first:

| It finds | It answers |
|---|---|
| All async-commit locks | Commits the primary key, and reports the locks. The client's rollback then fails on that key and stops. |
| A commit record or a two-phase lock | The locks. No resolver can then contradict the primary key. |
| A rollback or a missing lock, on any key | A rollback |
| An error, or a rollback that overtakes its commit | A retryable region error |

Each write is one that another resolver could have made, and nothing new is stored.

## Options

| Option | Why not |
|---|---|
| Two phases for pessimistic transactions too | Two more round trips for nearly all writes |
| Refuse the rollback of a primary key if all secondaries are locked | The transaction would always commit after its reported failure. Now it is rolled back unless a resolver comes first. |
| Mark the primary lock in each status check, and refuse the rollback of a marked lock | A write for readers of live transactions. The mark cannot wait for the TTL, because a resolver tests that later, by its own clock. |
| Only read the primary key before reporting locks | The rollback can still precede the resolver's commit. |
| Report the request's own locks when another secondary is rolled back | A first guess: the resolver would find that key itself. But it can have seen that lock before the rollback, and would then commit. |

None of these was built.

## Cost

A transaction that commits normally sends no `KvCheckSecondaryLocks`. For an expired one with secondaries in R regions, each of the resolver's R requests makes up to R + 2 calls, remote ones on new connections. That was not timed, and [blocked all readers](bugs/calls-between-adapters-blocked-commands.md) until one decision served all requests.

client-go still reports a failure in this case, although a resolver can commit all rows. No answer prevents that. Adapters of 955d00c lack the rule, so it holds once all are upgraded.

`TestEveryOrderOfAbandonedPessimisticCommitIsAtomic` searches 173 states. It treats a command as one step, so `async_resolution_test.go` has the races inside the check.
