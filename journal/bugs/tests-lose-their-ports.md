# Tests lost their ports

**Found by** runs of the suite beside other load.

| Test | Cause | Fix |
|---|---|---|
| `TestInterruptedFirstStartKeepsItsStoreFlags` | A child process of a parallel test, between fork and exec, still shared the launcher's closed listener. | The launcher shuts a held port down before it closes it. `TestClosedPortIsFreeWhileItsSocketIsShared` shows that. |
| Any test that starts a stopped cluster again | Its block of ports was free meanwhile. | A test reserves the block until it ends. |
| `TestPowerLossOfStoreAndAdapters` | An adapter restarts at its address, and another connection had taken that ephemeral port. | `transporttest.ReserveAddress` keeps a socket bound to it, which does not listen. |

**Wrong guess.** The first failure looked like the second, and reserving the block did not end it: 1 of 10 runs still failed.

Two expected failures showed their bug only in most orders of goroutines, and failed when it hid: `TestQueryWithFullReadAheadIsNotOvertakenByLaterWideScans` was seen to, and `TestShutdownOnADistantStoreHandsOverBesideTopologyChanges` could. They now repeat their trial until it shows, up to 50 and 20 times, with unchanged bounds.

`TestAdapterStaysUnderAMemoryCapAtItsLimits` once counted 3,117 refused streams against a bound of 2,930. The bound assumes that the server sees one connection's streams before the next one's, but the client opened them without waiting, and two interleaved connections leave a fifth free instead of a third. Each connection now waits for the outcome of its last stream. The bound is unchanged, and is no longer checked before most refusals have arrived.
