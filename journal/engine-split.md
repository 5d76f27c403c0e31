# The engine's packages, and one pipeline for a write

## Problem

`internal/adapter/engine` was one package of 5,655 lines in which any file could reach any field. Three changes were due at once: event loops for the command path, packed blocks for the stored layout, and services that need a stream of changes. Each would have edited `keyreader.go`, `scan.go` and `write.go`.

A write also reported its progress in five ways: a callback on the group commit, a signal channel, a `done` channel, an observer with five methods, and a second observer for latch waits. The order among them was stated nowhere.

## Packages

| Package | Lines | Why it is separate |
|---|--:|---|
| `engine` | 2,790 | What an event loop replaces: the stages of a write, reads over the lock table, loading |
| `writelog` | 1,670 | Changes with durability only |
| `tables` | 1,400 | Changes with the layout only |
| `fencedstore` | 290 | `writelog` and `tables` both need the lease, the fence and the versions |
| `latch` | 135 | It has no mutex and never blocks, so a loop can use it as it is. |
| `future` | 45 | One type for every "done with an error". It makes its channel only if a goroutine waits. |

The total grew by 12%, in imports, constructors and the comments of exported names.

- **I expected three packages.** The log and the reads both used the version tracker, and it belonged to neither. Without `fencedstore`, one would import the other.
- **Recovery reads the store, and reads apply the log's overlay.** That looks like a cycle. `writelog` gets a read function in its configuration, and `tables` gets a pointer to the overlay.
- **The boundary of `tables` is rows and pages by key**: `LoadRows`, `ReadPage` and `ReadPages`. A boundary at `ReadStore` was the smaller change, but the scans would still have built store keys, so blocks would have had to pass for key-value pairs. The undo log moved too, since it is indexed by store key.
- **That boundary is a struct's methods, not a Go interface.** A head overrides its block, so blocks extend these three functions and there is never a second implementation. An interface would also move each page and key list to the heap.
- **Still outside `tables`:** the encoding of writes, old versions and garbage collection, which are in `format/mvcc`; and the lock table's load, whose first read also fetches intents and log headers in one round trip.

## The pipeline

| Option | Result |
|---|---|
| One observer with all seven methods and the signal | Only a renaming. The engine still blocks inside one call, which a loop cannot use. |
| **The caller drives the stages** | Chosen. "Prepared", "discarded", "grants a lock" and both latch events become ordinary code between two calls. A waiting write is a struct. |
| The same, with a completion of one method | Not enough, for two reasons below. |

`Completion` has two methods. A lock grant has two moments: its waiter is answered from the witnesses, and its own client only from the store. And a stream sends the replies of one commit in one message only if its wake-up follows the publication of the whole group, while a lock waiter should not wait for that.

Two orders changed. An inline write returns its admission permit just after its publication, not just before. A range deletion's long keys now count as a foreground write in another command's latch wait.

## Where the services go

- **A stream of committed changes:** `publisher.Publish` has each write's states and values, under its latches. A lock grant gets there when only witnesses have it. A range deletion and a replay do not pass through it.
- **Replacing a range:** `Range.commitDeletion` holds all latches, empties the overlay and then updates each copy in memory. An operation that adds rows must also drop the key filter, which a deletion can keep.

## Cost

The benchmarks of `internal/adapter/command`, alternating with 955d00c on an idle 32-core EPYC. Medians, with ranges.

| Benchmark | Runs | Before, µs | After, µs | Allocations | Bytes |
|---|--:|--:|--:|--:|--:|
| Get | 5 | 3.3 (2.8 to 3.9) | 3.1 (2.7 to 3.6) | 6, 6 | 1,784, 1,656 |
| BatchGet | 5 | 11.6 (9.7 to 14.0) | 11.9 (9.6 to 13.6) | 19, 19 | 7,744, 7,616 |
| Scan | 5 | 50 (45 to 56) | 49 (42 to 52) | 17, 17 | 42,338, 42,210 |
| Update | 10 | 61 (56 to 65) | 60 (57 to 71) | 97, 97 | 13,281, 13,185 |

The reads were timed together with that day's changes to the rules. Update was timed with this split and [abandoned writes](abandoned-writes.md) alone, on two pinned cores, and each run is the best of six. Unpinned and with the other changes, its median was 9 to 10% higher in two series, inside a range of ±15%. These benchmarks do not use the inline path.

## Injected bugs

92 of the engine's 93 were ported, and each is still caught. The other started the log in format 1, which no engine writes any more. The test of a history read below its head's version relied on the removed `each-command` check, and was rewritten. Four tests of the read budgets and the page cache moved to `tables`. Two ports did not compile, which the default check of the source text does not show: run `KVBRIDGE_MUTATION_TEST=quick` after moving code.

## What resists event loops

1. **Rules block inside their reads.** `mvcc.KeyState` and the loaders call `ReadStore` in the middle of a search for an old version or a chunk. A miss can only block or abort the rule, and an abort keeps nothing. `tables.Reader` needs "return the missing queries" and a place for the results.
2. **Publication runs on the goroutines of commit slots and witnesses**, under `Range.mutex`. `writelog.Publisher` is the place to post it to a loop instead.
3. **Scans, atomic reads, checkpoints, loads and garbage collection share** the lock table, the overlay and the latches with small commands. Those structures keep their mutexes until the workers get snapshots.
4. **Adapter-wide state:** the log's mutex, taken twice for each write, the commit queues, the head cache's stripes, `max_ts` and the read pools.
5. **Waits are futures with channels.** A latch wait, a pending mark and a lock grant need continuations, and a blocker does not know its waiters.
