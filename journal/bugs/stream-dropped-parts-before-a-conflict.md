# A coprocessor stream dropped its parts before a write conflict

- **Found by** an independent tester (a model), by comparison with a running TiKV.
- **Symptom.** With `RCCheckTS` and a newer version of row 900, TiKV sent seven parts and the error. kvbridge sent only the error, as it did for a later range outside the region.
- **Cause.** Only a lock kept the earlier parts.
- **Fix.** Every key error keeps them.
- **Test.** `TestStreamHasThePartsBeforeAWriteConflict`.
