# A long invalid JSON path got the memory error

- **Found by:** An independent tester (a model).
- **Symptom:** `JSON_LENGTH` with an invalid path of 200 KB on 1,024 rows reserved 1 GiB and got `other_error`. TiKV returns the evaluation error.
- **Cause:** A failed parse dropped the buffer whose capacity records the reservation, so each row of the batch reserved again.
- **Fix:** The buffer is kept.
- **Test:** `TestInvalidJSONPathIsReservedOncePerBatch`.
