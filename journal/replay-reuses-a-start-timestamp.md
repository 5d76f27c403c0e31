# `replay` can reuse a `start_ts` (open)

- **Found by** an independent tester (a model), as a false mismatch between two long sections that were 64 sections apart. Not in c28cc45.
- **Cause.** Both start 1 ms above a recent safe point, the 64 logical offsets repeat, and the status cache is keyed by `start_ts`.
- **Not tried.** Adding milliseconds from the section's number.
- **Test.** `TestSectionsAboveTheSafePointHaveDifferentStartTimestamps`, an expected failure.
