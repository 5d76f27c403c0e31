# A downgrade to c28cc45 hid long raw keys of a restored copy

- **Found by** an independent tester (a model), on FoundationDB.
- **Symptom.** On a copy that was restored from `kb/` to `copy/`, c28cc45's `RawGet` missed keys of 8,850 bytes and more.
- **Cause.** That release ignores the original prefix, from which the position of a long key's digest follows.
- **Fix.** The binding of such a copy has format 2, so that release's nodes exit with "newer format".
- **Rejected.** Raising the format at the first long key: restored rows would need a scan of all raw tables.
- **Cost.** Such a copy cannot be downgraded to c28cc45, also without raw rows. Nor can restored data of 4bdd5e7, whose original prefix is unknown.
- **Test.** `TestCopyUnderAPrefixOfAnotherLengthExcludesEarlierReleases`.
