# A request for two label rules read all rules between them

- **Found by** an independent tester (a model), before the release.
- **Symptom.** Two IDs took 0.17 s in a large table.
- **Cause.** One range read served all IDs, to spare a partitioned table a round trip for each.
- **Fix.** That read stops at four pairs for each ID. The IDs are then read in batches of 256.
- **Cost.** One more round trip for each 256 distant IDs.
- **Test.** `TestGetLabelRulesSkipsTheRulesBetweenDistantIDs`.
