# A corrupt etcd seed without a current checksum stopped the other members

- **Found by** an independent tester (a model). If the replicas ended at different revisions, the two intact members disagreed with the damaged seed and exited.
- **Cause.** The newest keys had no checksum, and members compared their keys only at equal last revisions.
- **Fix.** [Checksums in the database](etcd-checksum-omitted-records.md) are always current. For a directory of an earlier release, the seed applies its log and compares its keys at each other member's last revision before it admits anyone. It counts as corrupt if most members contradict it.
- **Not covered.** An earlier release wrote no checksums. Damage to its directory has no majority against it if only one other member has the key, and the member that disagrees with the seed then exits. The comparison omits superseded values and leases.
- **Tests.** `TestCorruptSeedWithoutAChecksumStopsOnlyItself`; expected to fail: `TestCorruptSupersededValueOfAnEarlierReleaseIsDetected`.
