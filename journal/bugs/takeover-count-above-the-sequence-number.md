# A large failover raised the count of takeovers above later ones

**Found by** an independent tester (a model), on FoundationDB: after a failover of 81 regions, a drain under a placement leader of c28cc45 and a second failover, a scan beside a split showed half of a commit with a future timestamp.

**Cause.** The [earlier fix](takeover-count-dropped-by-an-earlier-release.md) relies on a count that never exceeds the topology's sequence number, but each region of one change added 1. The adapter had covered 164, and the second failover recorded 94.

**Fix.** All takeovers of one change count as one. It has no cost.

**Test.** `TestFailoverIsCoveredAfterTheCountOfALargeFailoverIsDropped`.
