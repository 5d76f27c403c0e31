# A region with one large key never split

- **Found by:** a model's reading of the code, and shown by an independent tester (a model).
- **Symptom:** With 440 MB of versions of one key, placement logged "no valid key found" at each size report.
- **Cause:** Split keys came only from the largest table, so the other keys' data was not divided either. Finding none counted as a failure.
- **Fix:** All tables are sampled at the same spacing. A quantile on the region's first key moves to the next sampled key. An automatic split that finds no key does nothing.
- **Cost:** One request for split points for each table of significant size.
- **Tests:** `TestSplitBySizeIsolatesOneLargeKeyAndThenDoesNotFail`.
