# Many locks in one region delayed the safe timestamp

- **Found by:** two independent testers (models).
- **Symptom:** Beside a pipelined transaction of 600,000 rows, an empty region lagged by 131 s. 20,000 pessimistic locks made the cluster's value lag by 6 s.
- **Cause:** An adapter's report waited for every scan, and then paused for four times the long ones. A scan went past 16,384 locks only for an advance of 5 s.
- **Fix:** `RunLongScans` scans such regions and pauses on its own goroutine, for any advance. A report uses its last result.
- **Cost:** Up to a fifth of one goroutine's time in scans while a region has that many pessimistic locks.
- **Tests:** `TestManyPessimisticLocksDoNotHoldTheSafeTS`, `TestReportDoesNotScanAllLocksOfALargeTransaction`.
