# A migration could not be released after an identity reset

- **Found by** an independent tester (a model). After a reset of kvbridge, `release` exited with 0, but TiKV kept its safe point and refused every `copy`, also once it was empty.
- **Cause.** The state and the safe point carry the other cluster's previous ID.
- **Fix.** `release --cluster-id` removes them. The refusal and a plain `release` name that command. It is not automatic, because a mistyped address would end another cluster's migration.
- **Test.** `TestReleaseClusterFreesTheCopyOfAnAbsentCluster`.
