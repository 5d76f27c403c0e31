# `follow` missed rows that a flashback rolled back

- **Found by** an independent tester (a model). After `copy` and a flashback, `cut-over --reuse-compare` passed with 94 differing rows.
- **Cause.** client-go reads the values of a committed transaction's remaining locks, and leaves most of those locks. A flashback rolls all locks back, and no feed reports a rollback.
- **Fix.** `copy` resolves each range's locks before it reads the range.
- **Cost.** One lock scan for each region.
- **Remains.** By reading: a transaction that commits below the snapshot between that scan and the read, and whose client then crashes, keeps such locks until `follow` starts.
- **Test.** `TestFlashbackRollsBackNoCopiedLock`.
