# An ingest of short rows over long ones took gigabytes

- **Found by:** an independent tester (a model).
- **Symptom:** 200,000 rows of 8 bytes over rows of 4,000 bytes took an adapter with `GOMEMLIMIT=1500MiB` to 3,290 MiB.
- **Cause:** The budget of 8 MiB counted only the file's bytes. They were 92,000 rows, which read and archived 370 MB of heads in several copies.
- **Fix:** A row counts at least 512 bytes, in runs and in frames, so about 16,384 rows are in progress. The same run peaked at 1,896 MiB.
- **Cost:** Short rows that replace existing ones are written in steps of 1,024. The ingest took 27 s against 36 s before, one run each on a saturated machine. Rows of new keys do not take this path unless they are sparse.
- **Test:** `TestIngestOfShortRowsDisplacesABoundedCountOfHeadsAtATime`.
