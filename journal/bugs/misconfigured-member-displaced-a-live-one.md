# A member with the wrong key prefix displaced another cluster's member

- **Found by** an independent tester (a model). A second cluster's members started together without `--key-prefix`. The first cluster's members of the same names exited, and with all three its etcd was erased.
- **Cause.** `--initial-cluster` was probed once, before the peers listened, and registration superseded any recorded process.
- **Fix.** A member with a new directory and a new address is refused while the recorded member of its name answers. If its `--initial-cluster` has no recorded address, it probes for 5 s, and is refused if its peers serve another cluster or the store's leader runs out of its reach. A returning member also keeps a replica whose data the running etcd lacks.
- **Cost.** A replacement of all members at new addresses starts 5 s later.
- **Tests.** `TestNewMemberDoesNotDisplaceARunningOne`, `TestNewMemberDoesNotDisplaceAnUnreachableCluster`, `TestNewMemberDoesNotReplaceAStoppedMemberOfAnotherCluster`.
