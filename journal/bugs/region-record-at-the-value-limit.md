# A region whose record was at the value limit could not move

- **Found by** the tests of [the long split key](long-split-key.md).
- **Cause.** A new owner can lengthen the record by a few bytes, and a single-peer record had nothing to drop.
- **Fix.** Such a record stores its bounds as raw keys, which are a ninth shorter than memcomparable ones. No other record changes, nor does the change log.
- **Rejected.** The new owner under a second key: an earlier release would read the stale owner without an error.
- **Cost.** A node of an earlier release cannot load a topology with such a record, and reports a newer format.
- **Tests.** `TestRecordAtValueLimitBlocksNoOtherRegion`, `TestRecordAtValueLimitBlocksNoRegistrationOrTransfer`, `FuzzDecodeCompactRegion`.
