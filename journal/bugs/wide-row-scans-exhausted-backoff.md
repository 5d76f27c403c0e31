# Concurrent scans of wide rows failed with "region unavailable"

- **Found by:** An independent tester (a model), on FoundationDB.
- **Symptom:** Of 100 concurrent counts of 120 MB in rows of 8 KB, 20 to 33 failed, and 8 on c28cc45. None failed on TiKV.
- **Cause:** Each such scan holds 8 MiB of the reply budget until it ends. The others got `ReadIndexNotReady` at once, and client-go gives up after 40 s of backoff.
- **Fix:** A task that cannot load its rows repeats in the adapter, without its memory or its slot, for a tenth of its timeout. That time does not count as the client's backoff. All 100 counts now succeed, in 91 s.
- **Failed attempt:** With half of the timeout they took 197 s in one run on a loaded machine, probably because tasks that started late reached their deadline.
- **Cost:** A refusal arrives up to 6 s later. Waiting tasks have no order, so under lasting overload a client still gives up, after about 80 such waits.
- **Tests:** `TestScanWaitsForTheReplyBudgetWithoutASlot`, `TestWaitForTheReplyBudgetEndsBeforeTheDeadline`.
