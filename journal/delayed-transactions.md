# Delayed transactions do not expire

## Problem

[The expiry watermark](expiry-watermark.md) stopped for an adapter's oldest unfinished write. Each wait had to count itself: the tracking began after admission, left out bulk work and waits for latches, and counted a failed write only after 1.2 s. Testers found three waits that it missed: [the overload queue](bugs/shed-first-lock-expired.md), [bulk work](bugs/stalled-bulk-prewrite-expired.md) and [an ingest](bugs/ingest-expired-live-transactions.md). The exclusions had a reason. A stop applies to all transactions, so counting these waits would keep every crashed client's locks for as long as an overload, a large transaction or an import lasts.

## Design

The protection is now by transaction, so nothing needs to be excluded. `runWrite` reports a command's start and its outcome, and knows nothing of the waits between them. `internal/adapter/expiry/doc.go` has the rules.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does the primary key's owner learn of a delay elsewhere? | Each adapter commits a list with its progress. The others read it in the snapshot that has the watermark. | Asking all adapters before each rollback needs links between them, and a rule for one that does not answer. A heartbeat on the client's behalf changes TiKV's answers, fails for a missing primary lock, and can be stalled itself. |
| How is the list bounded? | 1,024 intervals; the smallest gaps close. | Listing only lock holders misses a shed first lock whose retry goes to a new owner. |
| Which clock ends a delay? | The watermark | With the adapter's clock, an outage that follows a delay would use up the client's time. |
| A lock that is granted with little TTL left | Only an observed delay protects it. | Protecting every such lock prolongs the short TTLs that clients choose on purpose. |
| Beside 0.5.0 | Until format 4, the same table gives the adapter's progress, so any delay stops the watermark. | Lists alone would take from the old adapters the protection that they have. |

A prewrite that is blocked by a delayed transaction was covered by the common stop. It now inherits the delays of that transaction, and of the requests that resolve it.

## Not covered

- An optimistic prewrite that another client's lock blocks for 3 s can still be rolled back, as on TiKV. The deadlock detector does not see its wait, so its TTL is what ends a cycle with a pessimistic transaction. Protecting it would make that deadlock last for the client's 40 s of retries.
- An adapter that keeps its fence but cannot commit its list holds the watermark back for at most 45 s.
- A request that is still in a socket is not seen.

## Wrong guess

The first version deferred every rollback of a listed transaction. `TestMalformedRequestsGetAnswers` then hung, because its timestamps stand still and so does its watermark. That fixture now stores a watermark above all delays. A check that ignores an unexpired primary lock's TTL, as garbage collection does, is not deferred.

## Costs

- Two short critical sections and no allocation for each write: 116 to 297 ns in `BenchmarkPromptRequest` on a busy machine.
- A client that crashes while it is delayed keeps its locks for up to 16 s after its last request has ended, and 61 s after the start of one that never ends.
- Until format 4 is active, overload, bulk work and a long queue for one latch delay all expiry by up to 45 s.

## Changed tests

Eleven tests stalled one transaction and checked that another survives, or how long its rollback waits. They now run in format 3, with their faults and limits unchanged. Their cases that do not depend on another transaction's stall run in both formats. `expiry_delay_test.go` has their counterparts for format 4, where the other transaction must expire at once.
