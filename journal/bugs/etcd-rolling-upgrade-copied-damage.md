# A rolling upgrade copied damaged etcd history to all members

- **Found by** an independent tester (a model). After one overwritten value was damaged on c28cc45's etcd leader, all three upgraded members returned it for its revision.
- **Cause.** c28cc45 has no checksums, and a learner compared only current keys with its previous replica.
- **Fix.** A learner also compares history and lease TTLs. After a difference it downloads the voters' databases. If one agrees with its previous replica, it discards the copy, moves etcd's leadership to that voter and joins again. c28cc45 serves both calls. A healthy cluster has no difference, and makes neither call.
- **Rejected.** A vote through `HashKV`: it omits leases, and needs equal compaction revisions. An exit after any difference: damage to the learner's own history, which the copy repairs, would stop the upgrade.
- **Result.** On real processes with 12,000 keys, with TLS, all members return the intact value, and a rejected copy adds under 1 s. Without damage, a member is ready after 0.83 s, as before.
- **Not covered.** The copy's history is accepted if no third database can be read, if the leader has compacted meanwhile, or, for TTLs, if the set of leases has changed. Two members that c28cc45 gave the same damaged copy outvote the third. A member whose own current key is damaged still exits and keeps its replica.
- **Test.** `TestRollingUpgradeDoesNotCopyCorruptHistoryOrLeases`.
