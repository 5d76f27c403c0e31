# A long pattern that is not UTF-8 ran into the deadline

- **Found by:** An independent tester (a model), before the release.
- **Symptom:** `REGEXP` with an invalid pattern of 2 MB on 1,024 rows got `ServerIsBusy` after 60 s. c28cc45 returned the evaluation error.
- **Cause:** The error text had begun to list the whole pattern, and each row of the batch built it.
- **Fix:** Only the reported error builds its text.
- **Test:** `TestInvalidPatternIsFormattedOncePerBatch`.
