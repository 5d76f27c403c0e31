# Updates of several rows starved new work in a full log

- **Found by** an independent tester (a model), on FoundationDB, in one of three runs. Beside 600 sessions that update 10 rows, transactions of one row took 10 s against their 1.3 s.
- **Cause.** client-go sets `is_first_lock` only for a statement with one key, so these sessions counted as lock holders from their start. And [the thresholds](small-writes-starve-larger-commits.md) were a strict priority: lock holders could refill each truncation.
- **Fix.** A lock request without fair locking that contains the primary key is new work, for the log and for overload control. Above its threshold, new work waits in order of arrival, and one write passes for every 16 of lock holders. That covers transactions that start on other adapters.
- **Rejected.** A share of the freed bytes, as bulk work has. A first lock is far smaller than the prewrite that follows it, so that share would hold no pessimistic transaction back.
- **Cost.** In overload, a statement that locks its primary key again, as after a write conflict, waits as new work unless the adapter knows its other locks. Its age puts it near the front.
- **Tests.** `TestFullLogStopsNewWorkBeforeLockHoldersAndCommits`, `TestLockHoldersLeaveNewWorkAShareOfFullLog`. The latter first hung, because it held the log's header back before the first write had stored it.
