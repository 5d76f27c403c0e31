# Two history searches still read one key after another

- **Found by** independent testers (models), by counting store round trips.
- **Symptom.** On 256 keys, a pessimistic prewrite that met newer versions and foreign locks took 1,812 round trips. `ResolveLock` of four shared holders below 40 newer records took 3,856.
- **Cause.** A command searches all its keys together once for each kind of search. The prewrite spent that on its search above `for_update_ts`, and `ResolveLock` on one holder.
- **Fix.** Searches with a lower bound are counted separately, and the joint search covers four holders of each key. The commands take 42 and 75 round trips.
- **Cost.** A few searches whose results are not used. Further holders still read a history that exceeds one page again.
- **Tests.** `TestBlockedPrewriteSearchesTheHistoryOfAllKeysTogether`, `TestResolveLockReadsTheHistoryOnceForAllHoldersOfASharedLock`.
