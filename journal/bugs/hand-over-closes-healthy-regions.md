# A hand-over closed healthy regions for 10 s

- **Found by** an independent tester (a model).
- **Symptom.** While one region waited for lock witnesses, a drain of its owner stopped another region for 9 s.
- **Cause.** A hand-over closes up to 512 regions together and waits for all their loads.
- **Fix.** Open regions that are not loaded leave the batch. They get 1 s to load, and the rest move last. A merge, which had the same defect, loads both regions before it closes them.
- **Cost.** Up to two more topology changes for a hand-over.
- **Test.** `TestRegionTransferOfLoadingRegionDelaysNoOther`. `TestMergeWithLoadingRegionKeepsItsNeighborOpen` covers the merge.
