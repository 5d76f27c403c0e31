# A second migration used the first one's comparison and sync point

Found by an independent tester (a model).

**Symptom.** After a move, a return and a move to another cluster, the way back passed `cut-over --reuse-compare` without any `compare`. Before its `follow`, `compare --at-sync-point` reported every row as different.

**Cause.** The original cluster still stored the first return's state, which had the same generation.

**Fix.** Both use a stored state only if it names the present source.

**Test.** `TestSecondMigrationHasAWayBack`.
