# Splitting and scattering many regions

**Problem.** `regions/split` took 5 times TiKV's time. It splits at 500 keys, scatters those regions one at a time, as client-go does, and splits each again from eight sessions. Every step is a topology change, and those are serial in the whole cluster.

| Change | Before | After | Test |
|---|---|---|---|
| A scatter reads the topology only after its move, or after a refusal. The transfer names the sequence number on which it was planned, and its commit verifies the rest. | 9 serial store round trips for a move; 4 for a region that stays | 3; none | `TestScatterReadsTheTopologyOnlyAfterEachMove` |
| The holder of an adapter's transition lock also applies the waiting splits of empty regions, up to 64. Each split loads its region before it waits. | 502 changes | 257 | `TestConcurrentSplitsOfEmptyRegionsShareOneChange` |

A region with rows splits alone, because its checkpoint and cuts would keep the others closed. A shared change with an unknown outcome fails the transport of every call. After any other failure each call proceeds by itself. An adapter of release 0.5.0 ignores the sequence number and reads the topology, and so does a new one that gets none.

The cost: the empty regions of a shared change stay closed until the slowest has drained, for at most the drain timeout of 10 s. An independent tester (a model) named a slow ingest as such a case. It has not been run.

## Gain

A quiet 32-core machine, FoundationDB with three copies, alternating runs on new clusters, in seconds. The second row also has [the change to the bulk window](bulk-load-window.md), which this case does not use.

| `regions/split`, 2,000 regions | Runs |
|---|---|
| c0e49bd5 | 5.14, 4.85, 5.12 |
| With the first change | 3.81, 4.19, 3.76 |
| With both | 3.65, 3.41, 3.40 |
| TiKV, once | 1.81 |

Format 4 changed little: 7.5 s against 6.7 s on 8c913537, in one run each after other cases. The second change gains less than was guessed, because eight sessions leave only two or three splits waiting on each of three adapters. Other sizes were not timed.

## What stands in the way

About 370 moves follow each other, and each needs a commit and then placement's read of it. PD answers a scatter at once and lets the client poll its operator. Doing so would let moves share commits, and was not built: a scatter could no longer report a failed move, and clients that do not poll would start to write while their regions move.
