# A restore of format 1 data under a longer prefix still hid raw rows with long keys

- **Found by** an independent tester (a model). After a backup of 4bdd5e7 was restored under `copy/`, `RawGet` missed a key of 8,850 bytes.
- **Cause.** The [earlier fix](long-keys-under-another-prefix.md) takes the original prefix from the binding. That release stores none, so the reset recorded the new prefix.
- **Fix.** For data without a binding, the reset's first commit records a prefix that is 13 bytes shorter than the actual one, or empty. That release stores every key whole, so any prefix up to the original's length finds them all.
- **Cost.** Under a prefix of more than 3 bytes, c28cc45 can position the digests of such a copy differently, as it does for every copy under a prefix of another length.
- **Replaced** by [reads that need no original prefix](long-keys-of-an-unknown-prefix.md).
- **Test.** `TestLongRawKeysWithoutABindingSurviveRestoresUnderLongerPrefixes`.
