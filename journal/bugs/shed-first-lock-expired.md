# A first lock that waited in overload expired before its first heartbeat

- **Found by** an independent tester (a model), on FoundationDB. 235 of 236 transactions whose first lock took over 10 s lost it to a waiter.
- **Cause.** client-go computes a lock's TTL once for all retries after `ServerIsBusy`, and sends the first heartbeat 10 s after the grant. The wait for admission did not count as a stall.
- **Fix.** [Delayed transactions do not expire](../delayed-transactions.md). On a busy machine, 10 of 80 lost their lock before and 0 of 80 after, in one run each.
- **Cost.** If that client crashes, its lock lasts until 16 s after the grant.
- **Test.** `TestShedFirstLockLastsUntilItsFirstHeartbeat`.
