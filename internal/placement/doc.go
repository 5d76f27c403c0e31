// Package placement assembles one placement member: PD's gRPC and HTTP services
// and embedded etcd on one port, and etcd's peer protocol on a second.
//
// # The data directory
//
//   - KVBRIDGE_FORMAT: The role and the directory's format version, 1.
//   - placement.json: The cluster ID, the member's name, and its usable etcd replica with that replica's
//     generation. Optional checksums cover this file and the replica's keys at a revision. is_seeding marks a
//     seed that has not served yet, and is_unverified one without checksums that no other replica has
//     confirmed yet.
//   - etcd-*/: That replica and, while the member catches up, the one that will replace it.
//   - watermark.json: The cluster ID and the newest sequence number of "Please" that the member has seen,
//     saved once a second. The member refuses a store with a lower one, or with an older "Pwatermark/" than
//     it has written.
//   - witness.log: The commit log entries that the store may still lack.
//
// etcd's database has two extra buckets, kvbridge_key_checksums and kvbridge_lease_checksums, with a CRC-32C
// under the key of each record in "key" and "lease". A CRC-32C of etcd's other buckets follows the 8 bytes of
// meta/term. Without it, as in a directory of 0.3.0, all checksums are ignored and computed again.
//
// witness.log is two halves of 4 MiB, and generation g uses half g mod 2. Each sync appends one block at a 4
// KiB boundary. A generation's first block is a snapshot of all entries held. A start reads the newest
// generation up to its first invalid block, and ignores another cluster's blocks.
//
//   - Block: CRC-32C of the rest, format (1), cluster ID, generation and payload length, 8 bytes each and
//     big-endian; batches.
//   - Batch: Incarnation; the index below which the store has every entry; count; for each entry its index,
//     length and commit log entry.
//
// # Addresses
//
// The member names are fixed at the first start, and a new cluster elects a leader once most of them have
// started. Addresses may change at any restart. A member advertises its own entry of --initial-cluster to its
// peers or, if both its client and its peer address have changed and that entry no longer reaches it, its
// --peer-listen. It refuses a store that holds another cluster, a copy or an older state. A member is ready
// (/pd/api/v1/ready, or /ready on --status-listen) once it knows a leader and its etcd has caught up with a
// majority.
//
// # Limits
//
//   - Timestamps in one request. Limit: 262,143. Past it: An error.
//   - Unread responses of a Tso stream. Limit: 64 KiB. Past it: Its requests wait.
//   - One request, over gRPC or HTTP. Limit: 4 MiB. Past it: An error; 400.
//   - Operations in an etcd transaction. Limit: 128. Past it: An error.
//   - etcd's data. Limit: 8 GiB; history is compacted after an hour. Past it: etcd refuses writes.
//   - Pause of an etcd Snapshot's reader while a Defragment waits for it. Limit: 3 s. Past it: The snapshot
//     gets Aborted.
//   - Write of 64 KiB to an etcd peer's Raft stream. Limit: 5 s. Past it: The stream is closed, and the peer
//     reconnects.
//   - Service safe points. Limit: 1,024. Past it: An error.
//   - Entries that a lock witness holds. Limit: 2 MiB. Past it: The other witnesses or the store answer.
package placement
