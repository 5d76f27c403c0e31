# A range outside the region had KvScan's error text

- **Found by:** An independent tester (a model).
- **Symptom:** `other_error` was `Error(Txn(Error(InvalidReqRange ...`, where TiKV has `Request range exceeds bound ...`.
- **Cause:** TiKV's key-value commands give an error's debug form, and its coprocessor the display form. The adapter used the first for both.
- **Fix:** `KeyError.GetAbortText` gives the display form, for ranges and for points.
- **Cost:** None.
- **Tests:** `TestStoreBatchedTasksThroughClientGo`, which had expected the wrong text.
