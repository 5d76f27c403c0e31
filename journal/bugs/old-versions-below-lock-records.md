# A scan of an old snapshot never finished over Lock or Rollback records

**Found by** an independent tester (a model): a count of 100,000 such rows met its 60 s deadline on every attempt.

**Cause.** `LoadVersions` prefetched one history record for each key. If that was no version, each row needed two more round trips of its own.

**Fix.** `LoadVersions` repeats in rounds over all unresolved keys, with growing limits and queries bounded below by the archive pointer, and keeps the result in the key's state.

**Failed attempt.** The first form kept an archived record across rounds and then dropped it with the next history page, so rows were absent. `TestRulesMatchModel` caught it.

**Test.** `TestOldVersionsBelowLockRecordsAreReadInBatchedRounds`.
