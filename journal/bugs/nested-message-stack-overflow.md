# A nested request overflowed the stack

- **Found by:** Two independent testers (models).
- **Symptom:** One `RawBatchPut` with 3 million nested locks ended an adapter. So did a plan with 12 million groups in cast metadata, or behind a packed field that ends inside a varint.
- **Cause:** gogo's decoders have no recursion limit. Only plans were checked, without their cast metadata, and the decoder read past an incomplete packed field into tags that the check had not seen.
- **Fix:** `wirecheck` walks the wire form of every request of adapters and placement, of etcd transactions, plans and cast metadata. It refuses groups, over 1,000 levels, incomplete packed fields and wrong wire types, which map entries would otherwise ignore.
- **Cost:** One more pass over the tags of each request; not measured.
- **Tests:** `TestRequestsThatExhaustTheDecoderAreRefused`, `TestGroupsCannotBypassTheNestingLimit`, `TestRequestsAreCheckedBeforeDecoding`, `FuzzMeasureMessage`.
