# Garbage collection failed on long keys after a restore

- **Found by** an independent tester (a model), on FoundationDB.
- **Symptom.** With 600 rollback records of keys above 8,840 bytes and a key prefix that had grown by 29 bytes, each garbage collection of the region failed with "store key is too large". So did a range deletion with long bounds.
- **Cause.** A command of several steps stores its intent's chunks under its first key. That key had been written under the shorter prefix, and its chunk keys no longer fitted.
- **Fix.** The intent uses the longest prefix of that key which fits. Only a [region bound among long keys](split-among-long-keys.md) prevents that.
- **Test.** `TestManyRollbacksOfLongKeysAreCollectedUnderTheLongestPrefix`.
