# Raw rows with long keys depended on a known original prefix

- **Found by** an independent tester (a model), on FoundationDB.
- **Symptom.** After c28cc45 had reset a backup of 4bdd5e7 under `copy/`, `RawGet` missed a key of 8,850 bytes, and a `RawPut` made scans return it twice. Under a prefix that had grown by over 13 bytes, writes of such keys with large values failed. A direct upgrade from 4bdd5e7 used up to 13 of those bytes.
- **Cause.** A key had one stored form, which followed from the original prefix. The released versions do not record that prefix, so [earlier fixes](long-keys-after-a-start-before-the-reset.md) assumed the shortest one.
- **Fix.** Prefixes of 0 to 32 bytes give at most five forms of a key. A raw read looks up all of them in one snapshot. A write latches all, stores one and deletes the others. It stores the form that c28cc45 reads, unless that release is excluded. A scan returns one row for each key. An unknown prefix is only marked, in `Qu`. Garbage collection and range deletions use the stored keys of rollback records, which they could not remove under another prefix.
- **Cost.** Up to five point reads in place of one for a raw key above 8,823 bytes. Where a restore changes the form, `MvccGetByKey` omits the earlier rollback records of such a key, which no transaction can lock.
- **Remains.** `fdbrestore` fails on a chunk key that exceeds 10,000 bytes under the new prefix, which takes a growth of over 13 bytes. No kvbridge code runs in that restore, and c28cc45 reads no shorter chunk key.
- **Tests.** `TestLongRawKeysSurviveAnySequenceOfReleasesAndPrefixes`, `TestLongRawKeyThatWasStoredTwiceHasOneRow`, `TestRollbackOfALongKeyIsRemovedUnderAnotherPrefix`, `TestCopyOfFormat1ThatAnEarlierReleaseBoundKeepsItsLongRawKeys`, `TestUpgradeOfFormat1LeavesPrefixGrowthForARestore`, `TestChunksOfALongKeyFitUnderTheLongestKeyPrefix`. Expected failure: `TestStoredChunksOfALongKeyCanBeRestoredUnderAnyKeyPrefix`.
