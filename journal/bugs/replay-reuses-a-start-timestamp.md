# `replay` could reuse a `start_ts`

- **Found by** an independent tester (a model), as a false mismatch between two long sections that were 64 sections apart. Not in c28cc45.
- **Cause.** Both start 1 ms above a recent safe point, the 64 logical offsets repeat, and the status cache is keyed by `start_ts`.
- **Fix.** The distance from the safe point grows by 61 ms for each 64 sections, so 4,096 consecutive sections of all processes start at different timestamps.
- **Cost.** A long section directly after a safe point waits up to 3.9 s more.
- **Test.** `TestSectionsAboveTheSafePointHaveDifferentStartTimestamps`.
