# `backup follow` rolled back live transactions

- **Found by** an independent tester (a model), in the code.
- **Symptom.** A transaction with a TTL of 3 s that stayed prewritten for 35 s failed to commit, although no other client met its lock.
- **Cause.** After the safe timestamp had stalled for 10 to 20 s, `follow` resolved every expired lock. A small transaction has no heartbeat, so it is expired but alive while it waits for a failover, which also stalls the safe timestamp.
- **Fix.** `follow` gives the minute of grace that `migrate` gives (`txnclient.LockGrace`), and ignores the locks that do not hold the safe timestamp.
- **Cost.** After a client's crash, the last covered timestamp stalls a minute longer, and a range deletion in that time leaves a longer gap. A restore without `--timestamp` is not affected.
- **Test.** `TestOnlyPrewritesAfterTheGracePeriodAreAbandoned`.
