# A start before the reset hid raw rows with long keys

- **Found by** an independent tester (a model). A member was started on a backup of 4bdd5e7 under `copy/`. It exited and named the reset, after which `RawGet` missed a key of 8,850 bytes.
- **Cause.** The member had stored a binding with the new prefix, so the [reset](long-keys-of-format-1-under-another-prefix.md) took that for the original one.
- **Fix.** In format 1, the first binding and each reset record the shortest supported original prefix, if there are raw rows and the prefix has more than 3 bytes. That format stores no digest, so this hides no row.
- **Failed attempt.** At first only a member that detected the copy did so. A second tester (a model) stopped the original, and the row was hidden again.
- **Cost.** Such data cannot be told from a cluster that is upgraded directly from 4bdd5e7. c28cc45 refuses both, and a later restore has less than 13 bytes for a longer prefix.
- **Replaced.** The rows stayed hidden if c28cc45 had stored a copy's first binding. [Reads now need no original prefix](long-keys-of-an-unknown-prefix.md), and only the exclusion of c28cc45 remains.
- **Tests.** `TestNodeThatDetectsACopyOfFormat1DiscardsItsBoundPrefix`, `TestUndetectedCopyOfFormat1KeepsItsLongRawKeys`.
