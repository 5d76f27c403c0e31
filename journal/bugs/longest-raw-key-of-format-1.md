# A raw key of 8,855 bytes was refused between the two steps of an upgrade

- **Found by** an independent tester (a model). 4bdd5e7 had stored the row, and `RawPut` got `KeyTooLarge` until `upgrade-format`.
- **Cause.** A shortened key has the same length, and format 1 cannot store one.
- **Fix.** The record's attached key tells the two apart.
- **Test.** `TestFormat1StoresTheLongestWholeRawKey`.
