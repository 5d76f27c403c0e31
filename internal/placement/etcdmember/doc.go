// Package etcdmember runs a placement node's embedded etcd member so that an
// empty or an old disk can never lose an acknowledged write.
//
// A node cannot tell that its own disk is old, so it never resumes an earlier
// process's Raft identity, whose votes and acknowledgements it may have forgotten:
//
//   - While the other members have a quorum, it has its old ID removed, joins as
//     a learner under a new ID, and is promoted once it has caught up.
//   - Otherwise all members stop etcd and publish their log positions in the
//     store. The one with the newest log seeds the next generation of the
//     cluster, and the others join it as above. The first start is this case.
//
// A generation answers clients only once a majority of the members vote in it.
// Every acknowledged write is thus on two of three disks, and the newest of the
// three logs holds it even if one disk is lost.
//
// etcd's database gets checksums, which are verified at each read of a key, at each
// start, and before a copy replaces a replica. A corrupt replica counts as a lost disk.
//
// # Failures
//
//   - One member starts while the others run: It joins as a learner under a new ID, copies the data, and only
//     then votes and answers. Its disk may be current, old or empty.
//   - A member starts and the others have no quorum: All members stop etcd and compare their logs. The newest
//     seeds the cluster; the others join it.
//   - The seed is unreachable before a member has joined it: After 10 s a member with an equally new log
//     replaces it. If none has one, etcd waits for the seed as for a crashed member.
//   - A crashed member stays down, and a second one restarts: etcd waits for the first, which may hold the
//     only good copy. Timestamps and routing continue, but snapshot reads soon fail. Start or replace the
//     first.
//   - A machine is gone for good: Start a member with the same --name and an empty directory, at any address.
//     It is refused while the member of that name answers, or while the store's cluster runs at addresses
//     that it neither knows nor reaches.
//   - etcd's database or placement.json is corrupt or missing: The member logs an error, stops etcd and
//     copies the data from the others. Check its disk.
//   - etcd's log is corrupt: The member exits with an error, and the others do not wait for it. Empty its
//     directory and start it again.
//   - Corruption leaves most members without a replica: The corrupt members exit. Restore their directories,
//     or empty them to accept the loss. If no replica remains, load etcd from a saved file.
//   - The running etcd lacks data that a joining member has: The member exits and keeps its replica. To use
//     that replica, stop all members and empty the others' directories; to discard it, empty this one. Damage
//     to a directory of 0.3.0 can look the same: keep the replicas on which most members agree.
//
// No acknowledged etcd write is lost while at most one of three disks is bad. A cluster of one member has no
// such protection. Every start copies etcd's data, which for TiDB is small, and needs space for three copies
// of it.
//
// etcd's database holds checksums of all its records. A member verifies each key that it reads, and answers
// nothing after a mismatch. It verifies the whole database at its start, before it admits a learner and about
// once a minute, and each database that it receives. A learner deletes its previous replica only once the
// copy is on disk, verified and has that replica's keys.
//
// # Replicas without checksums
//
// The directories of 0.3.0 and 0.2.0 have no checksums. Such a replica seeds etcd only once another member's
// replica confirms its keys, history and lease TTLs. For the keys and values after that member's last
// revision, the seed's own log must confirm them.
//
// The result depends on the other replicas:
//
//   - One confirms the seed: It serves, and has checksums from then on.
//   - Most members contradict it: It counts as corrupt, and another member seeds.
//   - None confirms it, and a member with a replica has not started yet: It waits for that member.
//   - None confirms it: It exits and names the members with a different replica, and those with none or too
//     old a one. To use its replica, start it once with --accept-unverified-replica. To use another member's,
//     move its directory away.
//
// A cluster of one member has no second replica, and starts without this check.
package etcdmember
