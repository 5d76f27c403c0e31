# Commands made round trips for each key or version

- **Found by:** a developer (a model), by counting the store calls of every command.
- **Symptom:** On FoundationDB, a repeated `Commit`, a `ResolveLock` or a late `BatchRollback` of 2,048 keys with 100 newer versions took 17 to 22 s, under the keys' latches. On 8,000 rows of 5 KB, a pessimistic lock above Rollback records took 11 s, a flashback 8 s and a scan through committed locks 5 s.
- **Cause:** The rules search one key's records at a time, and only heads and four older records were prefetched. The chunked values of locks and of old versions were loaded one at a time.
- **Fix:** `mvcc.Interleaver` runs such searches as coroutines and merges their reads, 512 queries at a time. A command switches to it at its second key that needs the store. A read names its committed locks, whose values are then loaded with the page. The same commands took 1.7 to 2.1, 1.3, 1.9 and 0.5 s (one run each, on a loaded machine).
- **Cost:** A command that fails at its third key has searched the others in vain. Locks above 100 KB, and the members of one shared lock, are still read in turn.
- **Tests:** `TestRoundTripsAndQueriesInFlightOfEveryCommandAreBounded` (at most 8,198 round trips before, 72 after), `TestInterleavedTasksGetTheirOwnResultsInBoundedRounds`, `TestInterleaverEndsAllTasksAtTheFirstError`.
