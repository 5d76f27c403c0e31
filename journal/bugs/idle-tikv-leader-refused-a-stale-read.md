# The comparison of safe timestamps failed on an idle TiKV leader

- **Found by** a run of `test/reference` under load; an independent tester (a model) traced it.
- **Symptom.** A stale read on the leader got `DataIsNotReady` in place of a lock error.
- **Cause.** The test. A TiKV leader serves a stale read above its safe timestamp only during its lease. That read does not restore an expired lease, and a hibernated region renews none. With a pause of 70 s before the read, the test failed on TiKV's side; kvbridge reported the lock. The first failure's side was not recorded.
- **Fix.** An ordinary read at version 1 precedes each stale read on the leader. The read in the future takes a fresh timestamp, which a long wait had otherwise overtaken. No assertion changed.
- **Test.** `TestAnswersMatchTiKV/safe_ts`, which needs TiKV.
