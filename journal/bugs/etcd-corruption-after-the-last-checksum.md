# Damage to etcd's newest keys still replaced the intact copies

- **Found by** an independent tester (a model). All members were killed 130 ms after a write, and one bit of that value was flipped on the next seed. All three then served the wrong value. With directories of the previous release, the two intact members exited.
- **Cause.** The manifest's checksum lags the database by up to 500 ms, and both the seed and the learners compared only at that revision.
- **Fix.** A learner compares its copy with the last revision of its previous replica. A seed that never served is exempt, since its last revisions may be on no other disk. Stopped members also publish that checksum, and one that a majority contradicts at the same generation and revision counts as corrupt. Copies are verified, so their votes are independent.
- **Not covered.** If the replicas end at different revisions, there is no majority. The joining members then exit and keep their replicas, although the seed may be the damaged one. That was [fixed later](etcd-corrupt-seed-stopped-its-peers.md).
- **Tests.** `TestCorruptKeyAfterTheLastChecksumIsRepaired`, `TestSeedWithUnreplicatedKeysJoinsALaterGeneration`.
