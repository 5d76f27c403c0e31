# An upgrade returned overwritten long raw rows after a reset by c28cc45

- **Found by** an independent tester (a model), on FoundationDB.
- **Symptom.** A cluster was reset under `kb/` and downgraded. c28cc45 restored it under `copy/` and overwrote keys above 8,800 bytes. After an upgrade, `RawGet` returned the first values.
- **Cause.** That release's reset does not update the recorded original prefix.
- **Fix.** The prefix of a binding that c28cc45 accepts overrules that record.
- **Test.** `TestResetByAnEarlierReleaseReplacesTheOriginalPrefix`.
