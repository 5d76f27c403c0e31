# The label rules of thousands of partitions were never returned

- **Found by** an independent tester (a model), with 4,097 IDs and 1 ms added to FoundationDB's round trip.
- **Cause.** One read for each ID passed the store's 5 s, and the transaction started again. A batch of placement rules in many groups had the same form.
- **Fix.** Both read one range and filter it. Placement rules [now read only their groups](rule-batches-conflicted.md).
- **Tests.** `TestManyLabelRulesTakeFewReads`, `TestRulesOfManyGroupsTakeFewReads`.
