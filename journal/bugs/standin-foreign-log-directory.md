# Another cluster's log directory rewrote the stand-in's membership

An independent tester (a model) found it. One log node started with the directory of an earlier cluster that had replaced a member. The healthy nodes adopted that replacement and lost their quorum.

## Cause

Recovery merged a peer's members before it compared the cluster IDs. Raft messages named no cluster at all, so a node at a reused address would also have stepped another cluster's messages.

## Fix

Members are merged only within a cluster. A node with an empty disk requires that its peers agree. Raft messages carry the cluster ID in a field that earlier releases ignore. No cost.

## Tests

`TestLogNodeIgnoresPeerOfAnotherCluster`.
