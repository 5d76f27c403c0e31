# An old transaction's prewrite read all history since its start

- **Found by** an independent tester (a model), on FoundationDB, before the release.
- **Symptom.** 400 keys without pessimistic locks each had 1,500 records between `start_ts` and `for_update_ts`, and one above. Their prewrite took 1.2 to 1.7 s, and at most 48 ms on c28cc45.
- **Cause.** [The search for its own commit](late-prewrite-after-own-commit.md) continued to `start_ts`, although only a commit above `for_update_ts` counts.
- **Fix.** The search ends at `for_update_ts`. The prewrite then took 13 to 15 ms.
- **Test.** `TestPrewriteOfUnlockedKeysReadsNoHistoryBelowForUpdateTS`.
