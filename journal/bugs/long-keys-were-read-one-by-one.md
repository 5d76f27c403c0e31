# Long keys were read one by one

- **Found by** a developer (a model), by counting round trips.
- **Symptom.** On FoundationDB, a `DeleteRange` with a bound among 4,096 rolled-back keys of 14 KB was still running when its test was stopped at 100 s. A key-only `RawScan` and `MvccGetByStartTs` took one round trip for each such key.
- **Cause.** The tail of a long key is in its record's value, which a key-only scan did not load ahead. For each 64 keys that it deleted, `DeleteRange` also read and sorted all remaining keys with the same first 8,192 bytes.
- **Fix.** A page loads its tails together. The deletion takes keys in the store's order, and resumes at its previous step. It now takes 8.9 s, and the scans 1.0 and 0.9 s instead of 2.8 and 2.4 s.
- **Unchanged.** A lock above 100 KB takes one round trip. Reads of 2,000 took up to 2.6 s, and their resolution 5.2 s.
- **Tests.** `TestRoundTripsAndQueriesOfLongKeysAreBounded`, `TestRoundTripsAndQueriesOfLargeLocksAreLinear`.
