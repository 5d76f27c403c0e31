# A late rollback held the history of all its keys

- **Found by** an independent tester (a model), by reading.
- **Symptom.** A rollback of 2,048 keys that 12 commits had passed held 20,480 older records, outside every budget.
- **Cause.** Each key kept its last history page and its archived records until the command ended.
- **Fix.** Once a write has read 64 KiB and 1 KiB for each key of older records, it stops prefetching them, and each search keeps only the records at which it ends. The same rollback holds 3,866. A refusal was no option, because commits must not be refused.
- **Failed attempt.** Keeping only the record at the start timestamp made the collapse of the previous Rollback record read each key in turn.
- **Cost.** Past the limit, another kind of search reads the records again. The up to 512 keys that are being searched still hold one page each.
- **Test.** `TestWriteHoldsTheHistoryOfABoundedCountOfKeys`.
