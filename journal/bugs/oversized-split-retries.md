# client-go kept repeating an oversized split

- **Found by:** an independent tester (a model).
- **Symptom:** `SplitRegions` with over 2 MB of keys did not return within 90 s.
- **Cause:** The refusal was a region error with only a message, which client-go retries.
- **Fix:** It is `RaftEntryTooLarge`, which client-go returns at once. Dividing the split among several store transactions was rejected, because a region error would no longer mean that nothing was applied.
- **Cost:** None. The limit is unchanged.
- **Tests:** `TestOversizedSplitFailsWithoutRetries`.
