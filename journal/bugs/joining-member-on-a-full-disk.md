# A joining member panicked on a nearly full disk

- **Found by** an independent tester (a model). With 62,500 to 62,512 KiB free, it ended in `panic: failed to open database`.
- **Cause.** The new log took the space, and etcd creates its database in a goroutine whose panic no caller can recover.
- **Fix.** The member creates the database before the log. If a later write fails, etcd still logs the cause and exits.
- **Tests.** `TestDatabaseOfANewReplicaExistsBeforeEtcdStarts`.
