# etcd did not keep the last valid certificate and key

- **Found by** an independent tester (a model): with a new certificate and the old key, lease renewals through a follower failed and no member could join.
- **Cause.** etcd takes only paths, and reads them for each outgoing connection.
- **Fix.** It gets the path of an anonymous file in memory, which is replaced atomically by each matching pair. A copy in the data directory would have put the key into disk snapshots. Outside Linux, etcd still reads the configured files.
- **Tests.** `TestMembersWithMismatchedKeyPairsAdmitALearner`, `TestKeyPairCopyFollowsOnlyMatchingFiles`.
