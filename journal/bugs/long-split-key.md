# A long split key blocked registration and failover

- **Found by:** two independent testers (models).
- **Symptom:** After a split at a key of about 88,800 bytes, a new adapter exited, or no region of a crashed adapter failed over.
- **Cause:** The region's record was at the store's value limit. Another peer or a longer sequence number made the whole topology change invalid.
- **Fix:** A split key has at most 44,000 bytes, and splits and merges must leave room for the largest record. For records of earlier releases, `AddPeer` skips one that cannot grow, and `Transfer` drops its other peers or, failing that, skips it.
- **Cost:** Longer split keys are refused. An existing record at the limit with a single peer needs [another record format](region-record-at-the-value-limit.md).
- **Tests:** `TestLongestSplitKeysLeaveRoomForAnyChange`, `TestRecordAtValueLimitBlocksNoRegistrationOrTransfer`, `TestRecordAtValueLimitBlocksNoOtherRegion`.
