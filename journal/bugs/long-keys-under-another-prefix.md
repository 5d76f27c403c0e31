# A restore under another prefix hid raw rows with long keys

- **Found by** an independent tester (a model). After a restore under `copy/`, `RawGet` and `RawDelete` missed keys of 8,850 bytes and more, which `RawScan` returned.
- **Cause.** The position of a long key's digest followed from the store's key limit less the current prefix.
- **Fix.** `identity reset` records the original prefix in `Qo`, and the position follows from that. Data without the record has never changed its prefix, so both released formats open unchanged. The staging record, the only store key without slack, moves its chunk key into its value when it does not fit.
- **Rejected.** A constant for new clusters: the previous release reads the same format version, and would silently miss their rows. Rewriting the keys in the reset: it needs a scan of all raw tables, commit logs and intents.
- **Later.** [Another fix](long-keys-of-an-unknown-prefix.md) covers an unknown original prefix, and one that grows by over 13 bytes.
- **Tests.** `TestLongRawKeysSurviveRestoresUnderPrefixesOfOtherLengths`, `TestStagingRecordFitsUnderALongerKeyPrefix`.
