# A read beside a range deletion and a split or move returned deleted rows

**Found by** a review, and shown on FoundationDB by an independent tester (a model): thousands of superseded versions in one batch get, scan or query.

**Cause.** A range deletion clears heads and the history table, but not the archive. A reader with an earlier head missed the Delete and followed its pointer to the older Put. The guard was a counter of the reader's own range, which a successor's deletion did not raise.

**Fix.** Once its range has closed, a reader that has loaded an archived Put which a history record could supersede reads the head again (`mvcc.verifyPointers`). If the pointer is gone, the request gets a region error. All reads of the archive pass this check.

**Cost.** One more point read for each such row, only after a split or move.

**A partial scan** remained at first: one that outlived its range returned the rows that it had read before the successor's deletion, and none of the later ones. The check for a successor's ingests removed that by accident, because the records of range changes include deletions. An independent tester (a model) noticed it.

**Tests.** `TestRangeDeletionBySuccessorRevivesNoDeletedRow`, `TestScanThatOutlivesItsRangeReturnsNoPartOfADeletedSpan`.
