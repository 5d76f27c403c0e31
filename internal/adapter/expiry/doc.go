// Package expiry keeps the cluster's expiry watermark: a status check rolls a lock back only
// if its TTL ended at or below that timestamp.
//
// A TTL keeps running during an outage, in which its client can neither extend nor commit the
// lock. So the watermark stops when any adapter stops making progress, waits for the clients
// to resume, and then catches up at a limited speed. Without an outage it is slightly ahead
// of placement's timestamps, and delays nothing. See journal/expiry-watermark.md.
//
// # Rules
//
// Every 200 ms each adapter commits its progress: the timestamp before which all its writes have finished,
// apart from bulk work and waits for the latches of other small writes. A stalled write that fails counts
// until its retry has succeeded. The adapters take turns in updating the watermark. It is 1.2 s ahead of the
// oldest progress, so normally nothing waits.
//
// An outage counts from 1.2 s on. Each kind stops the watermark until the given time:
//
//   - An adapter has an unfinished write, or cannot read or commit: Twice as long after the outage as it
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
