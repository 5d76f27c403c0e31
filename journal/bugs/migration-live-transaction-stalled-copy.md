# A live large transaction stalled `migrate copy`

- **Found by** an independent tester (a model), before the release. Beside 20,000 locks of one live transaction, `copy` sent 20,001 status requests and took 103 s instead of 5 s.
- **Cause.** The first fix for [flashbacks of copied locks](migration-flashback-of-copied-locks.md) resolved every lock of a range before reading it, and client-go does not cache a live transaction's status.
- **Fix.** A read resolves only the committed locks that it has met.
- **Test.** `TestCopyChecksALiveTransactionOnceForEachPage`.
