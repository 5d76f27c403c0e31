# Waits were charged as CPU time

- **Found by:** An independent tester (a model).
- **Symptom:** A store pause of 3 s stopped a resource group for 40 s and failed its statements.
- **Cause:** Queries, gets and batch gets reported their waits as `process_wall_time_ns`, which client-go charges as CPU.
- **Fix:** The engine measures a read's waits for the store and for pending writes. A query's process time is its last evaluation less those waits, and the rest is wait time. A region error has no process time.
- **Cost:** Evaluation that overlaps a read-ahead is not charged.
- **Tests:** `TestStoreLatencyIsReportedAsWaitTime`.
