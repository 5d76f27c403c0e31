# Concurrent rule batches of different groups conflicted

- **Found by:** An independent tester (a model), on FoundationDB, before the release.
- **Symptom:** Beside 8,192 stored groups, 40 concurrent batches of two groups each timed out after 30 s. In one run the placement leader lost its lease. c28cc45 took at most 0.09 s.
- **Cause:** To save round trips, [a batch of several groups read all groups](label-rule-lookup.md). So it conflicted with every other change, and each retry decoded the whole table. Without `pd/default`, the check that a rule remains did the same.
- **Fix:** A transaction reads only the groups that it modifies, 256 in each store call. The check first looks at the changed groups, `pd` and the first stored group. The batches now take at most 0.26 s.
- **Failed attempt:** Reading the first group took one round trip for each group that the transaction had deleted. A limited read now grows its pages past such keys.
- **Cost:** A deletion still reads all groups if none of those has a rule.
- **Tests:** `TestChangesOfDisjointGroupsDoNotConflict`, `TestDeletionOfAllGroupsIsRefusedAfterFewReads`.
