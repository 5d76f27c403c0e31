# ResolveLock read the history of holders that it did not resolve

- **Found by** an independent tester (a model), on FoundationDB, before the release.
- **Symptom.** Rolling back a recent holder of 100 shared locks took 0.5 to 0.8 s instead of 0.05 s if four live holders were 2,000 commits older.
- **Cause.** The [joint search](history-searches-that-stayed-serial.md) covered the first four holders, resolved or not.
- **Fix.** It covers only those that the command resolves.
- **Test.** `TestResolveLockReadsNoHistoryForOtherHoldersOfASharedLock`.
