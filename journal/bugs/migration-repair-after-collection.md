# `copy --repair` was refused where it was the named remedy

Found by an independent tester (a model).

**Symptom.** Once `--retention` had passed and garbage collection had run, no command returned from an offline move, and none resumed a postponed return to TiKV.

**Cause.** A repair could reverse the direction only after a cut-over. The check that TiKV is unchanged read the keys that start with `r` from the other cluster's collected snapshot.

**Fix.** A repair reverses an offline move under the conditions for `copy`, if the versions are collected. The check compares two snapshots of TiKV.

**Test.** `TestRepairReversesAnOfflineMoveAfterGarbageCollection`; with a running TiKV, `TestCheckOfTiKVNeedsNoVersionsOfTheOtherCluster`.
