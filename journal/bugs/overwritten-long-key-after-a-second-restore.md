# A second restore returned an overwritten value of a long raw key

- **Found by** an independent tester (a model), on FoundationDB.
- **Symptom.** c28cc45 wrote keys of 9,006 bytes under `kb/`, and overwrote them in a copy under `copy/`. In a copy of that under a prefix of 32 bytes, `RawGet` returned the first values.
- **Cause.** c28cc45 left two rows for each key. After a growth of over 13 bytes, neither has the current [stored form](long-keys-of-an-unknown-prefix.md), and reads preferred the longer form.
- **Fix.** The form of the recorded original prefix, which c28cc45 wrote last, is read first.
- **Failed attempt.** Reading it after the current form. With `copy/`, then `kb/`, then a prefix of 20 bytes, the current form is the older row.
- **Test.** `TestLongRawKeyThatWasStoredTwiceKeepsItsValueUnderTheLongestPrefix`.
