// Package ownership is the adapter's side of region ownership. It registers the
// process as an incarnation, holds its lease, checks requests against the
// topology, and performs transfers, splits, merges and flashback marks.
//
// Invariant: while an incarnation holds its fence, no other node changes the
// bounds, owner or flashback mark of its regions, and it changes them only
// after it has drained their engine.Range.
//
// # Rules
//
//   - One writer for each key: Every commit conflicts on its adapter's fence. A region changes hands only
//     after its owner drained and checkpointed it, or after the owner's fence was revoked.
//   - No stale read: A lease (--lease, 1.2 s, on CLOCK_BOOTTIME) runs from before its heartbeat was sent. A
//     revocation waits 1.125 leases after seeing that heartbeat, and until timestamps have advanced by one
//     lease. It conflicts with any later heartbeat. The margin covers differences in clock rate.
//   - No commit below an earlier read: A new owner serves only after it has raised max_ts with a timestamp
//     requested after the hand-over.
//   - No stale memory: A region that had another owner starts with a read version at or above the hand-over,
//     an empty cache and reloaded locks. After a failover it first adopts the old owner's commit log.
//   - Large commands stay atomic: An interrupted command is finished before its region splits.
//   - An unknown outcome is settled: The change is repeated until some change holds its sequence number. Its
//     regions stay blocked until then.
//
// internal/adapter/ownership/races_test.go has a test for each rule, in simulated time.
//
// # What a request sees
//
// The checks run in TiKV's order: StoreNotMatch, RegionNotFound, MismatchPeerId, NotLeader, StaleCommand,
// EpochNotMatch, FlashbackInProgress.
//
//   - The region is splitting, merging or moving, or the lease has just expired: waits up to 1 s, then gets
//     the normal answer or NotLeader without a hint.
//   - Another adapter owns the region: NotLeader with a hint, from a topology read for this request.
//   - The owner has missed heartbeats for 0.4 s: waits up to 1 s for the failover, then gets the normal
//     answer.
//   - The new owner cannot get a timestamp: waits up to 1 s, then MaxTimestampNotSynced.
//   - The lease has lapsed and the placement leader still polls the adapter, as in an outage of the store:
//     waits up to 10 s, then ReadIndexNotReady, after which client-go keeps its route.
//   - Otherwise, the adapter has had no lease for a lease duration: NotLeader without a hint, at once.
//
// # Failures
//
//   - An adapter is killed, frozen or cut off from the store: Once its lease has run out, one change revokes
//     its fence and reassigns its 2,000 busiest regions. Any others follow at once. An idle adapter's regions
//     go to their peers, and a busy one's to all adapters, by their targets. If it returns, it registers
//     again.
//   - An adapter can commit to the store but not read the topology: Its heartbeats stop after 5 s, and it
//     fails over in the same way.
//   - A client cannot reach an adapter that the other nodes reach: The adapter keeps its regions, and their
//     other peers relay that client's retries.
//   - SIGTERM: The adapter divides its regions by load, hands them over and releases its fence. It needs no
//     placement leader. Regions that remain after 10 s fail over.
//   - An adapter restarts: It waits out its old lease, for which it needs timestamps, unless that was
//     released or revoked. For 5 s it gets regions only if no other adapter can take them, because clients
//     still consider it unreachable.
//   - An adapter is saturated: It keeps its lease. While its event loop has more commands than one iteration
//     runs, new ones wait in their connections, and kvbridge_server_throttled_messages_total rises.
//   - Only drained adapters are healthy: Regions fail over to them.
//   - The store is down or recovering: No fence is revoked. The time for which all adapters miss their
//     heartbeats is not counted, and an adapter gets an extra lease to reconnect.
//   - Most adapters miss their heartbeats: The leader waits three times as long.
//   - A region's writes do not settle within 10 s: Its split, merge or move is abandoned and logged,
//     kvbridge_ownership_drain_timeouts_total rises, and the region serves again. A region whose checkpoint
//     would take longer is not closed at all, except in a shutdown.
//   - A region of a hand-over has not loaded within 1 s: It moves after all others.
//   - No placement leader: Adapters keep their regions. Failover waits for the next leader.
//   - An adapter crashes while placement members are down: Its successors may have to wait for the lock
//     witnesses.
//
// An adapter that cannot read a shard of the store, while another adapter can, gives up all its regions after
// about 10 s. It is Disconnected until it can read that shard or no other adapter can.
//
// # Measuring
//
// A moved region pauses for its writes in flight, its last checkpoint, four serial store calls and one
// timestamp request. "kvbridge load --move-interval" reads across each move and reports the slowest read as
// move_pause_p50_ms and move_pause_max_ms.
//
//	bench/targets.sh steady splits-and-moves   # p99 without and with a split and a move a second; the pause
//	bench/many-regions.sh 15000                # few regions, 100,000 regions, and kills with 100,000
//	bench/rolling-restart.sh 15000             # SIGTERM and restart of every node
//	# Starts, failover and hand-over in one process, on an in-memory store:
//	go test ./internal/placement/routing -v -run TestScale -scale-regions 100000 -scale-adapters 3
package ownership
