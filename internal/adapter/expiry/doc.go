// Package expiry keeps the server's own delays from expiring live transactions. A status check rolls a
// lock back only if its TTL ended at or below the cluster's expiry watermark, and no adapter delays its transaction.
//
// # Delayed transactions
//
// A DelayTable sees each lock request, prewrite, flush, heartbeat and commit begin and end, and nothing of what
// it waits for. Only a wait in a lock's queue is outside. See journal/delayed-transactions.md.
//
//   - A transaction is delayed while its requests have been in progress for 1.2 s, or after one was refused.
//   - It stays so for 3 s plus twice the delay, at most 16 s, and for 16 s after ServerIsBusy. That covers the
//     client's backoff, and the first heartbeat after a late first lock. These times are measured by the watermark.
//   - The grant of a delayed transaction's first lock renews that time, on whichever adapter it happens.
//   - One request counts for at most 45 s. A client that keeps retrying has no limit.
//   - An optimistic prewrite that an older transaction blocks inherits that transaction's delays, and those of the
//     requests that resolve it. Otherwise a blocked prewrite is not delayed: only a TTL ends its deadlocks.
//   - Each adapter commits its list with its progress, as at most 1,024 intervals of start timestamps. A longer
//     list closes its smallest gaps, and so also covers transactions that began at nearly the same time.
//   - Before format 4, adapters may run 0.5.0, which reads no lists. An adapter's progress is then the start
//     of its oldest unfinished request, so that a delay stops the watermark.
//
// # The watermark
//
// A TTL also keeps running during an outage, in which no adapter sees or reports the client's requests. So
// the watermark stops when any adapter stops making progress, waits for the clients to resume, and then catches up
// at a limited speed. See journal/expiry-watermark.md.
//
// Every 200 ms each adapter commits its progress, which is its present timestamp. The adapters take turns in
// updating the watermark. It is 1.2 s ahead of the oldest progress, so normally nothing waits.
//
// An outage counts from 1.2 s on. Each kind stops the watermark until the given time:
//
//   - An adapter cannot read or commit: Twice as long after the outage as it
//     lasted, at most 16 s.
//   - No adapter has both a timestamp and the store: The same.
//   - A crashed, frozen or cut-off adapter loses its fence: 16 s later, or 2 s after it has returned.
//
// In detail:
//
//   - It stops 1.2 s after the outage's start, so locks that expired earlier do not wait. Further outages
//     prolong a stop to at most 16 s after its own outage.
//   - It then catches up at twice the speed of time, or faster while it lags by over 12 s. It never jumps, so
//     a transaction that waited for an expired lock has time to commit before its own locks expire. After a
//     failover it has caught up in about 30 s.
//   - While other adapters commit, one adapter holds it back by at most 45 s. A longer stall can expire a
//     transaction whose client still waits.
//   - A missing lock has the longest TTL of its transaction's other locks, for which the adapter asks all
//     others. If one does not answer or has a region with too many locks for its memory, it counts as just
//     expired.
//   - A transaction whose TTL is below 1 s, or that has no lock, is rolled back at once.
package expiry
