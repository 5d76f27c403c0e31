# A member without placement.json deleted its etcd replica

- **Found by** an independent tester (a model). A sole member whose manifest was removed deleted its intact replica and served an empty etcd.
- **Cause.** A directory without a manifest counted as new, although the manifest is written before any replica.
- **Fix.** A missing manifest beside a replica is treated like a corrupt one.
- **Test.** `TestReplicaWithoutAManifestIsRetained`.
