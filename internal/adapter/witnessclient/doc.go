// Package witnessclient sends an incarnation's lock entries to the placement members'
// witnesses, and recovers those of revoked incarnations. See journal/lock-witnesses.md.
//
// In a cluster of three or more, each member keeps adapters' newest pessimistic locks in witness.log, a file
// of 8 MiB in its data directory. An adapter sends a lock to the client ports of the fastest majority and
// into its next store commit, and answers once a majority has synced it or the store has it. The other
// members get a batch every 20 ms, and every batch while one of that majority is late. Like confirmations,
// this needs a proxy to pass plain TCP. During an upgrade from 0.4.0, the store answers the locks of an
// upgraded adapter until most members are upgraded.
//
// A witness that is slow, unreachable, unable to write or full leaves the answer to the others or to the
// store. A lock that is the adapter's only write in progress is sent at once. The others leave in at most
// about 1,000 batches a second, and as many again for contended locks. kvbridge_witness_connections counts
// the witnesses that answer an adapter, and kvbridge_scheduler_early_answers_total the locks answered before
// the store.
package witnessclient
