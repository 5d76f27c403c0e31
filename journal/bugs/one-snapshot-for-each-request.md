# Read-committed and maximum-timestamp requests showed part of a transaction

**Found by** independent testers (models). The documents had admitted one snapshot for each 1 MiB page.

**Symptom.** 13 to 19% of small read-committed `COUNT(*)` queries missed a row or counted it twice. A three-row scan at the maximum timestamp showed half of a one-phase commit.

**Cause.** Each page and each range read the store at its own time, and a page also ended after 256 rows or at a pending write.

**Fix.** Such a request opens a snapshot in the region's undo log (`engine/undolog`) and waits for the writes that are committing. Later writes add the heads and locks that they replace, and the request applies those after every store read. Pinning one store version would fail after 5 s, and repeating the request would starve it beside steady writes.

**Cost.** The wait for commits moves from the end of the request to its start. Writes copy their old heads only while such a request runs in their region, up to 256 MiB for an adapter; beyond that the request gets a retryable error.

**Tests.** `TestAtomicReadIsOneSnapshotOverAllPagesRangesAndKeys`, `TestSnapshotsKeepTheirStateInAnyOrderOfClosing`.
