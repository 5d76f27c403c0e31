# The decoding budget refused ordinary queries

- **Found by:** An independent tester (a model), before the release.
- **Symptom:** Six `BatchCommands` streams, each with 30 queries of 25,000 ranges in one message: three streams ended with `Internal`. c28cc45 answered all.
- **Cause:** Every message whose elements take over 32 MiB was charged, although a list of row ranges takes only 2.2 times its length.
- **Fix:** A message whose elements take at most three times its length is never charged.
- **Cost:** Such elements are bounded only by the message's length, as in c28cc45.
- **Test:** `TestManyRowRangesNeedNoDecodingBudget`.
