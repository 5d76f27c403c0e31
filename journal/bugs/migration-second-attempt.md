# A second migration had no way back

Found by an independent tester (a model).

**Symptom.** After a return and a move to a new cluster, the reverse `follow` was refused: "it is a copy of cluster N".

**Cause.** The original cluster kept the state of the first way back, and any state from a third cluster was refused.

**Fix.** That state is obsolete if the cluster has been copied elsewhere since its sync point. Both timestamps come from that cluster, so the first attempt's cluster is still refused as a source.

**Test.** `TestSecondMigrationHasAWayBack`.
