# Readers of many expired locks delay readers of others

**Found by** reading the claim table for a cause of [a lock storm's stalls](../bulk-work.md) that needs no CPU saturation. The bug is open.

**Symptom.** On FoundationDB with one adapter, 256 client-go readers each met 100 expired transactions. A batch get of eight other expired locks took 26.5 s beside them, and 33 ms alone. One of an unlocked key took 4 ms.

**Cause.** An adapter has eight slots for [claims](../lock-waits.md#one-reader-for-each-set-of-expired-locks), granted in order of arrival. A reader holds one while client-go checks its transactions in turn, with one store commit each. Every later batch get that meets eight or more expired transactions waits behind all of them, for up to 30 s.

**No fix was tried.** The slots bound the rate of status checks, and a run with 16 and wider windows [slowed all other traffic](../bulk-work.md). Separate slots for small claims would help only those, and region boundaries make many of a storm's own claims small.

**Test.** The expected failure `TestManyExpiredLocksDoNotStallReaderOfOtherKeys`, in virtual time. It does not show the stall of transactions that meet no expired lock, which comes from saturated CPUs and storage compaction.
