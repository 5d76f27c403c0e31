# Raw rows had no size and never split a region

- **Found by:** an independent tester (a model).
- **Symptom:** 500 MiB of raw rows stayed in one region, which reported 0 MiB.
- **Cause:** Estimates and split keys covered only the transactional tables.
- **Fix:** They cover the raw tables too. A raw key is compared with the memcomparable bound as it is, so `ComputeRawSplitKey` picks a key whose memcomparable form is just below it.
- **Cost:** Ten size requests for each estimate instead of four. Raw keys with a common prefix of 8 bytes are counted but still not divided: no memcomparable bound lies between them, and client-go's transactions fail on any other bound.
- **Tests:** `TestRawDataIsCountedAndDivided`, `TestRawKeysWithALongCommonPrefixStayInOneRegion`. A running TiKV [shows the failure](../remaining-differences-from-tikv.md).
