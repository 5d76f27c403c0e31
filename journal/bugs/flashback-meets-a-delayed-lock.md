# A delayed lock request made every restore to a timestamp fail

- **Found by** an independent tester (a model). `restore --timestamp` failed with `Committed` on each repetition.
- **Cause.** A repeated fair lock request had locked a row after its transaction's commit, and a flashback refused to roll back a committed transaction. TiKV panics there.
- **Fix.** A flashback only releases such a pessimistic lock.
- **Cost.** None.
- **Test.** `TestFlashbackRemovesALockThatWasTakenAfterItsCommit`.
