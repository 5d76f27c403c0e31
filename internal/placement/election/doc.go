// Package election elects the placement leader and allocates its timestamps.
//
// One store record holds both the lease and the timestamp bound, so one write
// renews both. The leader rewrites it every renewInterval. A follower takes it
// over, read-conflicting on it, once it has seen it unchanged for takeoverDelay.
// No two clocks are ever compared: each member measures only durations.
//
// # Failures
//
// The leader holds a lease in the store, so timestamps and routing need the store and any one member that has
// not changed or restarted its machine, not an etcd quorum. The lease ends by the clock and at a store
// version. Because a pause can be hidden from its clock, the leader answers only after a confirmation.
//
//   - Leader is killed, frozen or cut off from the store: It stops answering. Another member takes over after
//     1.25 s.
//   - Most members cannot reach the leader, or find its etcd without a quorum: After three failed probes they
//     nominate a successor in the store, and the leader resigns for it. If no member is ready and reached by
//     most, the leader stays.
//   - Adapters and clients reach the leader only through a follower: After 3 s of forwarded timestamp
//     requests and no direct one, it resigns for that follower. With dropped packets, adapters begin to
//     forward after up to about 30 s.
//   - Leader gets SIGTERM: It releases the lease. Another member takes over at its next poll, within 50 ms.
//   - Store is unavailable: Timestamp and routing requests wait; after 2 s they fail with "not leader", which
//     clients retry. The leader stays the leader.
//   - Wall clock steps: Timestamps keep advancing with the monotonic clock and close the gap by 5% of elapsed
//     time. Lock TTLs are off by at most 5%.
//   - All members lose their machines or power at once: A leader is elected once each has been started again,
//     if necessary with an empty directory. etcd waits for that too.
//   - All members restart: Timestamps continue from the wall clock, or from the stored bound if that is
//     later.
//
// Timestamps never go back. The stored bound runs 1 s ahead, so a failover causes no jump and expires no live
// lock. The lease assumes only that the members' and the store's monotonic clocks run at similar rates.
package election
