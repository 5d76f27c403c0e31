# A deadlock through an adapter that no node reached had no victim

- **Found by** reading, during [the fix of the victim's selection](deadlock-victim-after-reconnection.md).
- **Symptom.** If clients and the store reached an adapter, but other adapters and placement did not, a cycle with a wait on it lasted until the lock wait timeout.
- **Cause.** Every way to list or confirm a wait was a call to its adapter.
- **Fix.** An adapter writes its waits that are older than 5 s to the store twice a second, reads the others', and replays them in the order of their starts. A wait counts only if it was listed both before and after one store version, so all waits of a cycle existed together, and those of a crashed adapter never count.
- **Cost.** Two small commits a second while a transaction that holds a lock has waited 5 s for one holder. Such a deadlock ends after 6 to 8 s.
- **Tests.** `TestCycleThroughAnAdapterThatNoNodeReachesHasAVictim`, `TestExchangeWaitsReplacesOnlyTheCallersLists`, `FuzzDecodeWaitList`.
