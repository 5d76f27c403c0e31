# A start before the reset hid raw rows with long keys

- **Found by** an independent tester (a model). A member was started on a backup of 4bdd5e7 under `copy/`. It exited and named the reset, after which `RawGet` missed a key of 8,850 bytes.
- **Cause.** The member had stored a binding with the new prefix, so the [reset](long-keys-of-format-1-under-another-prefix.md) took that for the original one.
- **Fix.** A member that marks data of format 1 as a copy records the shortest supported original prefix.
- **Cost.** c28cc45 refuses such a copy.
- **Remains.** By reading: nodes that run without a reset on a copy that they cannot detect store the same binding.
- **Test.** `TestNodeThatDetectsACopyOfFormat1DiscardsItsBoundPrefix`.
