# A reused comparison approved changes that no node reported

Found by reading, and listed as a known issue.

**Symptom.** `cut-over --reuse-compare` could pass with a differing target after a change that TiKV had not counted, or after a range deletion by an adapter of c28cc45 that neither `compare` nor `follow` had seen.

**Cause.** The absence of a report counted as proof.

**Fix.** `compare` stores the id and start time of every store of both clusters, tombstones included, provided that each running one is an adapter which confirms that it reports range deletions. `cut-over` reuses the comparison only if that list is unchanged. Otherwise it compares all keys.

**Attempts that do not work for TiKV**

| Evidence | Gap |
|---|---|
| Its counts of range deletions and ingested files (the earlier fix, now removed) | The counters of `KvDeleteRange` are thread-local, and are published only when that thread counts again. A transaction whose `txn_source` hides it is counted like any other. |
| The coprocessor's checksum (not built) | It also reads every row. As an XOR of CRCs, it misses the same update in two rows of equal length. |

**Cost.** With TiKV on either side, the write pause always includes a comparison of all keys. Between kvbridge clusters it does so after an adapter's restart.

**Tests.** `TestCutOverFindsARangeDeletionByAnUnverifiedAdapter`; with a running TiKV, `TestRangeDeletionOnTiKVCancelsAComparison`.
