# A read version for each timestamp made the hot account's waits too long

- **Found by** `test/hot-account.sh` on FoundationDB and a shared machine: the longest wait was 50.1 s. Not in a release.
- **Cause.** [The fix for hidden pauses](hidden-pause-stale-read.md) made each timestamp wait for a read version, and a transaction takes several timestamps while it holds the lock.
- **Fix.** The other members confirm the lease, with one byte and one reply on a plain connection. The store is asked only if one of them does not.
- **Failed attempt.** The same confirmation as a gRPC call was slower than the stand-in's read version: 47 to 53 commits a second on the hot account, and a median of 9.6 to 11.0 ms for `freight`.
- **Cost.** [Measured with the other fixes](cost-of-the-fixes.md). A frozen follower delays timestamps by 20 ms once a second.
- **Test.** `TestTimestampTakesAReadVersionOnlyWithoutConfirmationByAllMembers`. [Confirmation rounds](confirmation-rounds.md) has the present protocol.
