# A witness could load a snapshot whose sync had failed

**Found by** an independent tester (a model), by reading. It needs buffered I/O, a failed sync, a restart and then a power loss.

**Cause.** Linux reports a write-back error once and can keep the pages as clean. The next process's sync then succeeded, and it read a snapshot that the disk lacked.

**Fix.** The file's cached pages are dropped before each read, and not only after it.

**No test shows it.** That needs a block device that fails writes, which was not tried.
