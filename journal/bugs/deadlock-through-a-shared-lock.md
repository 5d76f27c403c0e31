# A deadlock through a shared lock gets no victim (open)

- **Found by:** an independent tester (a model).
- **Symptom:** T1 holds `parent` in shared mode and waits for T2, which asks for `parent`. Both fail after the lock wait timeout of 50 s. TiKV v8.5.8 does the same.
- **Cause:** `lockwait.Manager.addEdge` adds no edge for a shared lock.
- **Lead:** Add an edge to each member, and follow the set's changes. A waiter has one edge today. The answer would differ from TiKV's, so the reference model and the list of differences must change too. No fix was tried.
- **Test:** `TestDeadlockThroughASharedLockHasAVictim`, an expected failure.
