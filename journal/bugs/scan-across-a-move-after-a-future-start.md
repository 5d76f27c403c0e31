# A scan across a move hid a commit with a future start timestamp

**Found by** reading; an independent tester (a model) reproduced it on FoundationDB.

**Symptom.** A one-phase commit had a `start_ts` 10 s ahead of placement, and its region moved. A read-committed scan that then outlived a split returned the previous values. client-go takes every `start_ts` from placement unless its caller supplies one.

**Cause.** [Such a scan](scan-across-a-split-after-a-future-read.md) takes a version for a later owner's if it started after the adapter acquired the region and committed after the range closed. Versions do not name their writer, so this one looks the same.

**Failed attempt.** Treating every `start_ts` up to 60 s after the acquisition as ambiguous. Then no scan beside writes continues in a region's first minute, which restores [the starvation under frequent moves](read-committed-scan-across-a-move.md) for clients that follow the protocol. Two tests failed.

**Fix.** A scan already ended with a region error if its own adapter had committed ahead of placement. That bound now covers earlier owners: a hand-over writes it to the destination's record. After a failover or restart it is unknown, and is taken as 60 s ahead, the limit for a request's timestamps. An adapter of c28cc45 passes no bound, so the fix needs all nodes upgraded.

**Cost.** A move also writes the destination's record. For a minute after a failover or restart, such a scan is repeated after a split or move, as it always was in c28cc45.

**Tests.** `TestScanAcrossASplitShowsCommitWithFutureStartTS`; `TestScanOutlivesASplitAfterAMove` guards against the failed attempt.
