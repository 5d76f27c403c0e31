# A corrupt etcd seed without a current checksum stopped the other members

- **Found by** an independent tester (a model). If the replicas ended at different revisions, the two intact members disagreed with the damaged seed and exited.
- **Cause.** The newest keys had no checksum, and members compared their keys only at equal last revisions.
- **Fix.** [Checksums in the database](etcd-checksum-omitted-records.md) are always current. For a directory of an earlier release, the seed applies its log and compares its keys at each other member's last revision before it admits anyone. It counts as corrupt if most members contradict it.
- **Second fix.** That comparison omitted superseded values and leases. Each member now also publishes a checksum of its records since its last compaction, and of its leases' TTLs.
- **Gap.** A vote needs two other replicas with the record. With one, the vote fails: both databases are well-formed, and nothing says which is damaged. Preferring the other member's would lose the writes that only the seed has. The log's CRCs cover a record only until the log is cut. The vote also omits history that the others have compacted, and lease sets that differ.
- **Third fix.** Two replicas that differ do not say which is damaged, but they prove damage. A seed without checksums now serves only if another replica confirms it; otherwise it exits and needs `--accept-unverified-replica`.
  - etcd's start gives the database checksums of whatever it holds, so a second start would have passed. The manifest keeps `is_unverified` until the check succeeds.
  - The first version exited on intact data if the seed started before its peers, whose entries in the member list then had no checksums. It now waits for them.
  - Deleting the comparison with the log was considered. After a crash the seed's database is often a few revisions ahead of all others, and without the log every such upgrade would need the flag.
  - A cluster of one member is exempt: its operator could only ever pass the flag.
- **Not built.** A repair from the seed's log, for that case of two bad disks. Without another member's applied index, a record that the log lacks may be damaged or merely older than the log. An entry has no revision, so it does not say which record it wrote.
- **Cost.** One more hash of each record in each scan of a database.
- **Tests.** `TestCorruptSeedWithoutAChecksumStopsOnlyItself`, `TestCorruptSupersededValueOfAnEarlierReleaseIsDetected`, `TestCorruptLeaseTTLOfAnEarlierReleaseIsDetected`, and `verification_test.go`.

Another fix covers [the newest records](etcd-damage-to-records-in-peer-logs.md). The vote during [a rolling upgrade](etcd-rolling-upgrade-copied-damage.md) was deleted with the support for running beside c28cc45.
