# Review of the changes to two flaky tests

A model that wrote neither [change](../fault-testing.md#two-flaky-tests) reviewed them. Neither test became weaker.

**`TestRestoreByADisasterRecoverySwitch`** (4691a86, 7db20d4) only waits for one more precondition; its timeout and assertions are unchanged. FoundationDB's `checkAtomicSwitchOverConfig` refuses a switch until the source's status has the tag, and docs/operators/backup.md tells operators so. It passed 3 of 3 runs on FoundationDB.

**`TestLeaseEndsBeforeTheFenceIsRevoked`** (607c7b7, 94bee4c) became stricter: it requires about twice the earlier margin, and no longer gains slack from a renewal that lands without its reply. It passed 400 of 400 runs, and caught the missing margin in 200 of 200. It caught a halved margin in only 83 of 200, so it now also checks the adapter's revocation delay, and catches that in 200 of 200.
