# A crash mixed the values of an ingest's overlapping files

**Found by** an independent tester (a model). Two files of one `MultiIngest` had the same keys and timestamp, and the owner was killed during the second. The repeated ingest succeeded, and half of the keys kept the first file's value.

**Cause.** A run leaves its file when it is applied, but frames stayed until the ingest's last step. The successor wrote the first file's frames again, and skipped the second file's applied runs.

**Fix.** A file's frames are removed, in one fenced commit with its frame count, before the next file starts. So nothing is repeated once a later file has written. The record keeps its form, and release 0.5.0 can finish such an ingest.

**Rejected.** Refusing overlapping files, which TiKV accepts.

**Cost.** One more commit for each file with frames, except the last.

**Test.** `TestLaterFileOfAnIngestWinsThroughACrashAtEachCommit` failed at its 19th commit.
