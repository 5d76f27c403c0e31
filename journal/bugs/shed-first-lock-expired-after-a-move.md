# A shed first lock expired if its region moved

- **Found by** an independent tester (a model), on FoundationDB. After three answers of `ServerIsBusy`, a new owner granted the lock, and a waiter rolled it back 0.6 s before its first heartbeat.
- **Cause.** A refusal protects for 16 s, but the backoff and the wait for the first heartbeat take 10 s each. Only the refusing adapter [renewed the protection](../delayed-transactions.md) at the grant.
- **Fix.** Any adapter that grants the first lock of a listed transaction continues its delay, counted from the request's `for_update_ts`. That also covers a grant to a fair waiter.
- **Rejected.** Renewal by every request of a listed transaction: heartbeats and lock waits would keep it listed for life, and with it the crashed transactions in a closed gap of the list. Protection for 22 s after `ServerIsBusy` would prolong the locks of every shed client that crashes.
- **Cost.** One search of the lists for each first lock. Before format 4 there are no lists, so the case remains until an upgrade has activated it.
- **Test.** `TestFirstLockShedByAnotherAdapterLastsUntilItsFirstHeartbeat`.
