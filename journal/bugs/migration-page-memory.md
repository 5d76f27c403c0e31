# Large rows exhausted the memory of follow

Found by an independent tester (a model).

**Symptom.** A backlog of 80 rows of 6 MB took 1.5 GiB.

**Cause.** The protocol limits a read only by its rows. Each reader began with 32, and grew to 2,048 after small rows.

**Fix.** Pages begin with two rows and keep the learned size between rounds. A larger page is read on a connection with a receive limit, and is repeated with two rows if its replies exceed 8 MiB. This covers `copy` and `compare` too.

**Cost.** The server still builds an oversized reply, which is discarded.

**Test.** `TestPageOfLargeRowsAfterSmallRowsIsBounded`.
