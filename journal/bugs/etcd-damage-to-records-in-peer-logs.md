# Damage to a seed's newest etcd records got no vote

- **Found by** an independent tester (a model). After a crash of all members, the seed served a damaged value of a directory without checksums.
- **Cause.** [The other members vote](etcd-corrupt-seed-stopped-its-peers.md) with their databases, and had that record only in their logs.
- **Fix.** A stopped member also publishes its database's applied index. Every later record of the seed must have the key and value of a put in the seed's own log, which has CRCs. Otherwise that member counts as contradicting the seed. A majority is still required.
- **Rejected.** Replaying the other members' logs into copies of their databases. It needs a second apply path, which exits the process on a full disk, and a crashed member's commit index can lack the last entries.
- **Not covered.** Such a record's lease, version and creation revision, a change to another logged value of the same key, and members whose applied index precedes the seed's last log snapshot. etcd takes one every 10,000 entries.
- **Cost.** One more read of a database without checksums at each verification, and a field in the member list that earlier releases drop.
- **Tests.** `TestCorruptValueOfAnEarlierReleaseIsDetectedByThePeersLogs`; against false reports, `TestLogDoesNotContradictAnIntactDatabase` and `TestLogVotesOnlyOnRecordsAfterItsSnapshot`.
