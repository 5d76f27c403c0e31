# The change feed missed a flashback

Found by an independent tester (a model).

**Symptom.** Of two ranges that one flashback restored, the second kept its replaced rows on the target.

**Cause.** A flashback writes at a commit timestamp of the client's choice. Only its marker lock kept the resolved timestamp below that, and `follow` had rolled it back. The next subscription looked only above its checkpoint.

**Fix.** A flashback stores a record, [as a range deletion does](migration-range-deletion.md). Each later subscription also reports the keys whose newest version has that record's commit timestamp. Sending the buffered rows before the subscription's error was rejected: a crash or an overflow loses them.

**Cost.** Two timestamps and two store commits for each restored region.

**Test.** `TestFlashbackBelowTheSyncPointIsApplied`.
