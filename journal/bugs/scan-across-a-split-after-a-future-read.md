# After a read at a future timestamp, a scan across a split showed half of a commit

**Found by** an independent tester (a model), on FoundationDB, in [scans that outlive their range](read-committed-scan-across-a-move.md). No release had the bug.

**Cause.** Such a scan took each version above the closed range's `max_ts` for the next owner's, and each other for part of its snapshot. But any read can raise `max_ts` 60 s ahead of placement. The next owner's two-phase commits then lay below it, and an earlier owner's one-phase commits above it.

**Fix.** The bound is at most a timestamp that the adapter has fetched from placement. If a version above it started before the adapter acquired the region, and had no lock when the range closed, the scan gets a region error.

**Cost.** A scan that starts within 200 ms before the split or move is repeated more often. One that continues reads each version of the next owner instead of seeking past them.

**Test.** `TestAtomicScanThatOutlivesItsRangeKeepsItsSnapshot`. `TestScanAtMaxTimestampKeepsItsSnapshotAcrossASplit` covers a whole adapter.
