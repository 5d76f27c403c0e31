# A range deletion elsewhere in the region failed a query

**Found by** an independent tester (a model): beside deletions of another table's empty ranges, a 16 MiB page failed with "needs more than its memory limit".

**Cause.** Any deletion in the region repeated every running read, and the coprocessor kept the memory and the row counts of each attempt.

**Fix.** A read records its keys and scanned spans, and is repeated only for a deletion that overlaps them and removes something. A coprocessor task returns its reservation and resets its counts before each attempt.

**Cost.** One store read for each range deletion.

**Tests.** `TestReadIsRepeatedOnlyForDeletionOfItsKeys`, `TestRepeatedReadReservesAndCountsOnlyItsLastAttempt`.
