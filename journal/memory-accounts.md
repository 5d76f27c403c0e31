# One tree of memory accounts

## Problem

An adapter's budgets were constants that added up to over 5 GiB, whatever its heap limit. Each had its own counter, semaphore or `fairshare.Budget`. Change data, backup and restore had just added three more.

## Design

`memory.Account` replaces the counters of commands, replies, held pages, undo logs, queries, change data, backup and import. These options were compared by reasoning, not by measurement.

| Option | Outcome |
|---|---|
| One limit without a capacity for each use | Not built. Unread replies or a stalled change feed would refuse all commands. |
| Every charge also counts in the process | Not built. Each command would write one more shared cache line. An empty account could be refused, and a waiter would need a signal from every other account. A task that holds one account and waits for another could deadlock. |
| Only the bytes beyond a sixteenth of an account's capacity count in the process (chosen) | The usual command touches the same counters as before. A waiter waits only while its own account has bytes to release. |

The process's limit is two thirds of the heap limit, as the coprocessor's was. Without a heap limit nothing changes.

## Scans of wide rows

Each such scan holds 8 MiB of the pool for large replies, and they kept it full. A large charge must now leave four times its size free, up to 32 MiB. That is the rule of a client's share, one level lower, and it needs no queue.

In the model of 100 clients that repeat scans of 24 MiB, no scan now finishes before a query of 2 or 4 MiB. Before, over 200 did. The pool grew by those 32 MiB, because 30 batch gets of 2,000 keys no longer fitted.

A query that needs the whole 8 MiB looks like a long scan until it ends, and later scans still overtake it. An order by start timestamp would survive its client's retries, but new scans and large replies would have to yield to the first waiter. That was not built.

## Not in the tree

| Budget | Reason |
|---|---|
| The seven pools of store reads | They bound work in the store, by an estimate of results that is mostly far too high, and isolate dead shards. |
| Messages being received, expanded or decoded | The transport serves every role, and a refusal there closes a connection with all its commits. |
| Caches, the lock table and the commit log | They are sized by flags and are always full, or a refusal would stop commits. |
