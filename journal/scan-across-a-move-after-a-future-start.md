# A scan across a move hides a commit with a future start timestamp (open)

**Found by** reading; an independent tester (a model) reproduced it on FoundationDB.

**Symptom.** A one-phase commit had a `start_ts` 10 s ahead of placement, and its region moved. A read-committed scan that then outlived a split returned the previous values. client-go takes every `start_ts` from placement unless its caller supplies one.

**Cause.** [Such a scan](scan-across-a-split-after-a-future-read.md) takes a version for a later owner's if it started after the adapter acquired the region and committed after the range closed. Versions do not name their writer, so this one looks the same.

**Failed attempt.** Treating every `start_ts` up to 60 s after the acquisition as ambiguous. Then no scan beside writes continues in a region's first minute, which restores [the starvation under frequent moves](read-committed-scan-across-a-move.md) for clients that follow the protocol. Two tests failed.

**Not built.** A stored upper bound of each adapter's commit timestamps, which a successor reads, also after a crash.

**Test.** `TestScanAcrossAMoveShowsCommitWithFutureStartTS`, an expected failure.
