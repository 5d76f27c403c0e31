package routing

// # Scheduling
//
//   - Load: Busy regions move until every adapter is within 8% of its target; see below.
//   - Size: A region above 384 MiB splits into parts of 256 MiB. Raw rows count. The versions of one key are
//     not divided.
//   - Count: Quiet regions move until the adapters' counts are within 10%. Under load, the moves are paced to
//     keep NotLeader answers near 2% of the requests, with at least 64 moves in a step each second. A new
//     placement leader starts after 5 s.
//   - Merge: A region of at most 51 MiB merges into a neighbor if both are quiet, have kept their bounds for
//     an hour and fit in 256 MiB.
//   - Peers: An adapter that is draining, removed, down for a minute or listed by too many regions is
//     replaced as a peer.
//
// An adapter's target is its share of all requests and bytes, in proportion to the work that it does for a
// unit of utilization, which is that of its cores or of its event loops, whichever is higher. So a slower
// machine gets less, down to an eighth of the mean. Adapters that can serve the mean load at a utilization of
// 40% count as equal. While a relieved adapter is too idle to be measured, its share doubles every 30 s, or
// faster if its utilization proves that it has recovered. Below half of the mean it gets no quiet regions.
//
// A queue lowers the target too, at a wait of 200 ms to half for an idle adapter, and by a tenth for a
// saturated one, as far as the others stay below a utilization of 95%. While the cluster is below that, an
// adapter above it is relieved even within the 8%. An adapter below 300 requests a second is not relieved.
//
//   - A deviation must last before regions move: 0.7 s for one of 40%, and about 5 s for one of 13%. One step
//     then relieves all adapters.
//   - A region is split only if whole regions do not fit, and only at a key that divides later requests too.
//     A single hot key, one front end's ascending row ids and a scan are not divided.
//   - After five steps without a stable period of 8 s, a deviation must last twelve times as long. A table
//     scan therefore causes few moves. That does not delay the relief of an adapter that has a queue and
//     less than half of the mean capacity.
//
// Sizes come from the store's samples, and key counts are derived from them at 256 bytes a key. Written
// regions are estimated promptly. The others share 100 estimates a second, so after a restart of 100,000
// regions the size statistics are incomplete for 17 minutes.
