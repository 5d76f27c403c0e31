# `--reuse-compare` with TiKV demanded a comparison that it did not use

- **Found by** an independent tester (a model).
- **Symptom.** Without a valid comparison, `cut-over --reuse-compare` asked for `compare`, and afterwards compared all keys again. Both fell into the write pause.
- **Cause.** It checked the stored comparisons before it looked for TiKV stores.
- **Fix.** The opposite order.
- **Test.** `TestCutOverWithTiKVNeedsNoEarlierComparison`.
