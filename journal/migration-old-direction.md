# The old direction of a migration overwrote production

Found by an independent tester (a model).

**Symptom.** With the reverse `follow` running, the old `follow` was accepted again and wrote stale values over acknowledged commits.

**Cause.** A `copy` or `follow` reversed the direction whenever its target looked unchanged, without a cut-over.

**Fix.** Only a cut-over allows a reversal. The old target's etcd records the reversal first, so one compare-and-swap decides between the directions. `release` deletes the older state first, so an interrupted one cannot revive it. docs/migration.md lists the states.

**Cost.** The way back after a plain `copy` now needs `follow` and `cut-over` first.

**Test.** `TestEachCommandInEachState`.
