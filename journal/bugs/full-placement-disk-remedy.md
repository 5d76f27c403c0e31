# On a full disk, a member advised emptying its intact directory

- **Found by** an independent tester (a model), with another program filling all three placement disks. Following each member's error lost all of etcd; freeing space lost nothing.
- **Cause.** etcd allocates space while it opens its log, and every failure to open the log had the remedy for corruption.
- **Fix.** Only corruption has that remedy. An exceeded disk quota and a read-only file system no longer count as corruption either.
- **Test.** `TestOnlyACorruptLogAdvisesEmptyingTheDirectory`.
