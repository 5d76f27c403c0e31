# Queries and raw commands never split a region by load

- **Found by:** an independent tester (a model).
- **Symptom:** One of three adapters kept all of 2,000 coprocessor queries a second.
- **Cause:** Their region lookups carried no key, so the region had no samples to choose a split key from.
- **Fix:** They pass their first key.
- **Cost:** One small allocation for each raw command.
- **Tests:** `TestQueriesAndRawCommandsSplitARegionByLoad`.
