# Without a direct link to the detector, a deadlock failed the wrong waiters

- **Found by** an independent tester (a model), before a release.
- **Symptom.** While two adapters could not reach the detector, 25 of 307 cycles had two victims, and most failed a request that had not closed them.
- **Cause.** In the [fallback](unreachable-deadlock-detector.md), each adapter builds its own graph without the order of the waits, and can fail only its own waiters. It also started as soon as a detector died.
- **Fix.** The placement leader relays the adapter's stream to the detector, so one graph decides. The fallback starts only after 5 s without either route, which exceeds a failover. Ordering the waits by age was rejected: the newest can be on an adapter that does not see the cycle.
- **Limit.** If placement cannot reach the detector's adapter either, and that keeps its lease, the fallback selects the victims, [by the starts of their waits](deadlock-victim-after-reconnection.md).
- **Cost.** During a cut, the waits pass through placement, and the adapter tries a new direct connection up to twice a second. Without a relay, deadlocks are found up to 5 s later.
- **Tests.** `TestDeadlockIsFoundWhileAdaptersCannotReachEachOther`, `TestFallbackStartsOnlyAfterTheDurationOfAFailover`.
