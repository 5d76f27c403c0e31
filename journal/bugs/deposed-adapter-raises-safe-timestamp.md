# A deposed adapter raised the safe timestamp above a later commit

**Found by** an independent tester (a model), in 6 of 8 clusters. An adapter was paused without its clock noticing, and a new process took its address and regions. When the old one resumed, `GetStoreSafeTS` and `min-resolved-ts` rose 1.0 to 2.5 s above a commit that had not been sent yet.

## Cause

The reporter paired a fresh timestamp with its own lock table under the clock's lease alone, and stored the result under the store id without reading the fence. Each writer of the adapter had to remember the fence by itself, and this one did not.

## The same mistake elsewhere

| Write without a fence | Possible effect of a deposed writer |
|---|---|
| The list of long lock waits | It replaced the successor's list under the same store id. |
| The expiry watermark (only the progress report was fenced) | It advanced the watermark from its own view of time. |
| The cluster's safe timestamp, range change records, the future commit bound, staged files, a recovered witness log, a write probe | None found: each is monotonic or compares what it replaces. |

Two results also outlived their incarnation in memory: the last round's bounds, and those of a long scan. The next incarnation of the same process would have stored them under its own valid fence.

## Fix

`fencedstore.FencedDB` reads the fence at a commit's read version and adds a read conflict on it. Only the engine's log, the lease and the topology, which compare the fence themselves, still write without it. The reporter binds the wrapper to the incarnation before it takes its timestamp, and keeps a result only after a commit or a read of the fence.

## Tests

- `TestDeposedAdapterStoresNoReport` and `TestNextIncarnationReportsNoScanOfDeposedOne`, each with an injected bug.
- Package `fencecheck` fails the simulation, and every test on `testcluster`, at any commit of an adapter without a fence.
- `TestDeposedAdapterAnswersNoRegisteredMethod` takes the method list from the gRPC server. Each method must be unimplemented, exempt with a reason, or answered by the owner and not by a deposed adapter. It found no further bug.

## Cost

One more store read in each wrapped commit: a few a second in the background, two for a range change, and one for each step of a staged file. Transactions' commands have none.

A wrapper without the read was considered. It would commit at the version of the last heartbeat, so a transaction that reads a recent write would conflict until the next one.
