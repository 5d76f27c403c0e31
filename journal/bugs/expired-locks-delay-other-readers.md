# Readers of many expired locks delay readers of others

**Found by** reading the claim table for a cause of [a lock storm's stalls](../bulk-work.md) that needs no CPU saturation.

**Symptom.** On FoundationDB with one adapter, 256 client-go readers each met 100 expired transactions. A batch get of eight other expired locks took 26.5 s beside them, and 33 ms alone. One of an unlocked key took 4 ms.

**Cause.** An adapter has eight slots for [claims](../lock-waits.md#one-reader-for-each-set-of-expired-locks), granted in order of arrival. A reader holds one while client-go checks its transactions in turn, with one store commit each. Every later batch get that meets eight or more expired transactions waits behind all of them, for up to 30 s.

**Fix.** The smallest waiting claim gets the next slot. In virtual time, the batch get of eight locks beside 64 readers of 100 now takes 0.44 s. A reader with as many expired transactions as the storm's readers still takes its turn among them, for at most 30 s.

**Rejected.** Removing the slots is simpler and also passes the test, and the guess was that the bulk window bounds the work anyway. But all readers then start at once and send twice the status checks, probably because they overflow client-go's cache of 2,048 outcomes. On FoundationDB, with 400,000 locks beside `freight` at 4,000/s, one run each on a quiet machine:

| Variant | Resolved after | `freight`'s p99 | Status checks |
|---|--:|--:|--:|
| Eight slots | 3.9 s | 116 ms | 12,600 |
| No slots | 5.1 s | 199 ms | 27,200 |
| No slots, and a bulk window of three times the keys | 3.4 s | 205 ms | 32,400 |

**Test.** `TestManyExpiredLocksDoNotStallReaderOfOtherKeys`, in virtual time. It does not show the stall of transactions that meet no expired lock, which comes from saturated CPUs and storage compaction.
