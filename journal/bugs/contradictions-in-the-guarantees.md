# Guarantees that other pages contradicted

**Found by** an independent tester (a model), reading the documents. Where the behaviour is TiKV's or client-go's own, only the text changed. Paths that end in `.rs` are TiKV v8.5.8's.

| Statement | What holds | Evidence |
|---|---|---|
| A command is atomic, and a region error means "not applied" | For each step of a region-wide command | `test/reference` compares the steps that a failed `KvResolveLock` keeps on both engines. |
| A fair waiter is not overtaken | By no younger transaction, while it is queued | `LockWaitEntry` in `lock_waiting_queue.rs` is ordered by `start_ts`. The fault suite counts overtakes over a whole transaction, failovers included. |
| Only saturation fails a transaction | client-go also fails in two cases without a fault. | `compareReverseScanDuringMerge` and `compareExpiryOfBlockedPrewrite`, on both engines |
| The store's limits never reach a client | The promise stays. | Snapshots for each page [are fixed](one-snapshot-for-each-request.md). [Splits among long keys](split-among-long-keys.md) are an open bug, which the table of differences no longer calls harmless to stored rows. |
| The model's answers | Apart from the listed differences | `checkUndecodableRawSplit` shows TiKV's raw split failing transactions. Leaked values are [decided with the other differences](../remaining-differences-from-tikv.md). |
| Every difference is listed | The empty split key is now listed. | `TestEmptySplitKeyGivesOverlappingRegionsOnTiKV` |
| New work never causes the refusal of a commit | Of a `KvCommit`. An optimistic one-phase commit holds no lock and is itself new work; no bound on memory holds if it cannot be refused. | `need_flow_control` in `txn/commands/mod.rs` lets a busy scheduler refuse any write of normal priority. |
| A follower forwards every stale read | Up to the safe timestamp | `test/reference` compares stale reads on followers below and above it. |
| Resource groups are served | By placement and the front ends only | Not TiKV's behaviour: scheduling by group in adapters is a missing feature, and both pages now say so. |
| A commit is undetermined when its retries run out | Also when a prewrite's transport error is followed by a key error | client-go's `prewrite.go` marks any error after an RPC error. `compareConflictAfterLostPrewrite` shows it on both engines. |

A tester's run that killed each kvbridge node once had 4 undetermined commits, none of which took 3 s. That run was not kept, but a repetition shows the last row's cause. With client-go changed to print each such error, 32 conflicting writers ran on c28cc45 and FoundationDB through six kills of adapters and three of placement members. All 7 undetermined commits, beside 14,349 acknowledged ones, were a reset connection followed by a write conflict, and the history had no violation. `freight` does not show it: 18 adapter kills gave none on either store, since its optimistic transactions do not conflict.

`TestAnswersMatchTiKV/contexts` failed once on TiKV's side, which clears a flashback mark only after its reply. Its last write now waits for that, as the earlier ones did.
