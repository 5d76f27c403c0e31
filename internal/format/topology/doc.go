// Package topology defines the cluster topology: which adapter owns which key
// range, and which incarnation of each adapter may write.
//
// The topology is a state machine whose log is in the store. Every Change has
// the next sequence number, and commits together with the records that it
// writes. A Catalog mirrors the topology in memory by following that log, so no
// process polls the region records.
//
// The package imports only the store contract. Package ownership is the
// adapter's side of the protocol and package routing is the placement leader's.
//
// # Records
//
// All keys are under "R". Every record starts with a format version, and a newer one is refused.
//
//   - "Rh": sequence number of the last change, last allocated id, scheduling pause, stored format.
//   - "Rr" region id: bounds, epoch, term, peers, owner, flashback mark.
//   - "Ra" store id: address, labels, incarnation, state, lease duration, a bound on earlier owners' commit
//     timestamps, the newest format that it supports.
//   - "Rc" sequence, chunk: the records that one change wrote; the last 1,024 changes are kept.
//   - "Rf" store id: the fence: the incarnation that may write.
//   - "Rg": in data that began in an older format: the highest safe point at which 0.3.0 or 0.2.0 may have
//     collected the records of that timestamp itself.
//   - "Rb" store id: the last heartbeat.
//   - "Re": the expiry watermark, and the outages that hold it back. A damaged one is replaced.
//   - "Rp" store id, incarnation: the timestamp of the adapter's progress, for that watermark.
//   - "Rx" incarnation: in format 4, the transactions that the adapter delays, which do not expire.
//   - "Rd" end timestamp, start timestamp: the bounds of a range deletion or flashback (above 1 KiB,
//     shortened and with a SHA-256 digest), for "migrate follow"; kept until the GC safe point passes it.
//   - "Rs" store id: a topology sequence number, the least safe timestamp of the regions that the adapter
//     owned at it, the bounds and values of those that locks hold back, and the value of the others.
//   - "Rw" store id, index: a store version and the adapter's lock waits that are older than 5 s, in at most
//     ten values, for deadlock detection.
//   - "Rt": the cluster's safe timestamp, which never decreases.
//   - "Ru": a bound on the commit timestamps that were over 60 s ahead of placement; until it has passed, no
//     read-committed scan outlives a split or move.
//
// A change takes the next sequence number and commits with its log entry. Every adapter and the placement
// leader mirror the topology by following the log, and reload the records if they fall behind it. A new
// leader reads the log to its end before it answers, so routing never goes back in epoch.
//
// An address keeps its store id across restarts. Each registration is a new incarnation. A second process
// that advertises the address of a running adapter is refused. The first registration creates the first
// region.
//
// # Region bounds
//
// Region bounds are always the memcomparable form of a non-empty key. So SplitRegion differs from TiKV in two
// ways: it encodes the keys of an is_raw_kv request too, and it drops an empty key. No such bound lies
// between raw keys that share their first 8 bytes, unless they are memcomparable themselves, so their region
// cannot be divided.
//
// A split key has a length limit, to which automatic splits truncate their keys. upgrade-format merges the
// regions at the longer bounds of format 2. Until then, such a bound can leave a record too large for another
// split or peer. If a new owner does not fit either, the record gets the prefix 0xff and stores its bounds as
// raw keys.
//
// # Costs
//
// An idle region causes no store request for its ownership. Each node holds about 300 bytes for every region
// of the cluster and applies every change, so one node's cost is linear in the regions, and the whole
// cluster's in regions times adapters. An adapter with 512 regions or more loads up to 32 unused neighbors in
// the store read of a region's first request.
package topology
