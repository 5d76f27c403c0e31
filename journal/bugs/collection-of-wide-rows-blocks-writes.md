# Garbage collection of wide rows blocked their writes

- **Found by** an independent tester (a model).
- **Symptom.** 640 rows of 4 KB with 70 versions were collected. A write of one of them took 27 to 62 s on FoundationDB.
- **Cause.** The store's byte limit ended each prefetched history page early. The other records were read serially, twice, under the latches of up to 320 keys: 82,000 reads.
- **Fix.** A pass reads at most 8 MiB of history and removes only what it has prefetched: 2,000 reads. A pass with few keys takes up to 512 records. The next pass on the same keys waits as long as the last one took, since a busy row otherwise got one write for each pass.
- **Cost.** Those pauses double the time for keys that need several passes.
- **Test.** `TestCollectionOfLongHistoriesBatchesItsReads`. `TestBusyKeyIsWrittenBetweenCollectionPasses` covers the pause.
