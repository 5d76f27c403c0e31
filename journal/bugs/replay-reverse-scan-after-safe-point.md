# A replay reported a false mismatch after a safe point

- **Found by:** an independent tester (a model), with random traces of long histories.
- **Symptom:** `replay --allow-gc` failed at a reverse `RCCheckTS` scan above the safe point.
- **Cause:** Such a scan checks only a key's 16 oldest records, as TiKV's does. The model collects garbage at once and a cluster later, so they checked different records.
- **Fix:** The replayer skips these scans after a `safe_point` step.
- **Cost:** They are compared only before a section's first safe point.
- **Tests:** `TestReverseRCCheckTSScanDoesNotDependOnTheCollectorsProgress`.
