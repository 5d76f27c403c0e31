# Live locks expired in a write stall

- **Found by** an independent tester (a model).
- **Symptom.** FoundationDB's ratekeeper stopped commits for 45 s, and 7 to 38 of 100 live transactions were rolled back.
- **Cause.** Lease renewals and timestamps have immediate priority and continued. They were the only signals of an outage.
- **Fix.** A write command that takes 1 s is an outage, from then until twice its length after its end, at most 20 s. It is measured around the whole command, so it also covers an unavailable shard and a region that waits for witnesses. Only writes that began before a check found the transaction expired count, or a steadily slow store would keep crashed clients' locks for good.
- **Idle adapters.** The stalled write can be on another adapter. So a rollback follows an empty probe commit, unless one succeeded in the last second.
- **Cost.** Two clock reads and two atomic additions for each write. On a slow store, rollbacks come later.
- **Test.** `TestLiveTransactionSurvivesWriteStall`, `TestIdleAdapterNoticesWriteStall`.
