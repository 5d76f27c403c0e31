# The Java client cannot repeat a raw ingest (open)

- **Found by:** an independent tester (a model).
- **Symptom:** A second `RawKVClient.ingest` (3.3.5) with the same first key throws `key_not_in_region`, as does a retry after a fault. TiKV accepts it.
- **Cause:** The client splits at its first key unless that is a region's bound. `SplitRegion` splits at the key's memcomparable form, which can sort above the key. The client then asks the left region, which ends at that form, and `checkSplitRequest` refuses it.
- **Lead:** Answer a raw key that is not memcomparable, and whose form is the region's end, with the unchanged region. The reference model specifies that answer, so it must change too. No fix was tried.
- **Test:** `TestRawSplitAtTheFirstKeyOfAnIngestCanBeRepeated`, an expected failure.
