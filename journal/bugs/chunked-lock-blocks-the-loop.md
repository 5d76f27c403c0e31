# A read of a large shared lock blocked the event loop

**Found by** a review, and shown on FoundationDB by an independent tester (a model): gets in other regions had a p99 of 252 ms instead of 8.

**Cause.** The second attempt to read a changing lock's chunks called the store directly, and so neither suspended nor detached its command.

**Fix.** It uses `Reader.callStore`, as all other reads do.

**Test.** `TestReadOfAChangingChunkedLockDoesNotBlockTheLoop` runs another command on the loop during every store read.

The tester's script no longer reached this read on the code before the fix, in one run, so only the test shows the change.
