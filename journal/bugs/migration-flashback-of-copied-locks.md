# `follow` missed rows that a flashback rolled back

- **Found by** an independent tester (a model). After `copy` and a flashback, `cut-over --reuse-compare` passed with 94 differing rows.
- **Cause.** client-go reads the values of a committed transaction's remaining locks, and leaves most of those locks. A flashback rolls all locks back, and no feed reports a rollback.
- **Fix.** A read that has met such locks resolves them, and repeats its page.
- **Failed attempt.** `copy` first resolved each range's locks before the read. A second tester (a model) showed that this missed a commit between the two, with 95 differing rows. It also sent one status request for each lock of a live transaction: 20,000 locks took 103 s instead of 5 s on a loaded machine.
- **Cost.** The repeated page.
- **Tests.** `TestFlashbackRollsBackNoCopiedLock`, `TestCopyLeavesNoLockOfATransactionThatCommitsJustBeforeItsRead`, `TestCopyChecksALiveTransactionOnceForEachPage`.
