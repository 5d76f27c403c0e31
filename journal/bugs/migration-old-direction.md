# The old direction of a migration overwrote production

Found by an independent tester (a model).

**Symptom.** With the reverse `follow` running, the old `follow` was accepted again and wrote stale values over acknowledged commits.

**Cause.** A `copy` or `follow` reversed the direction whenever its target looked unchanged, without a cut-over.

**Fix.** Once `follow` has run, only a cut-over allows a reversal. After a completed `copy`, another client's write to its target does too, if its source is unchanged. The old target's etcd records the reversal first, so one compare-and-swap decides between the directions. `release` deletes the older state first, so an interrupted one cannot revive it. docs/operators/migration.md lists the states.

**Failed attempt.** Requiring a cut-over in every case broke the return from an offline move, which uses only `copy`.

**Test.** `TestEachCommandInEachState`.
