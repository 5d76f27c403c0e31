# Commands waited for new connections to other adapters

**Found by** an independent tester (a model), in four forms.

| Trigger | How it showed |
|---|---|
| A client crashes after an async commit in 200 regions | 8 readers were blocked for 90 s, and the adapters opened 642,745 connections. TiKV answered in 0.18 s. |
| The same in two regions whose adapters are cut off from each other | The rows were unreadable until the cut ended. |
| A deadlock on secondary keys at an adapter that reaches no other node | No victim. Each lock request lasted 4 s, outside its wait queue, so no wait became old enough for the store's fallback. |
| 2,000 waiters behind a live holder whose primary key is elsewhere, with TLS | About 10,000 connections, lock requests of up to 4 s, and unrelated writes of up to 2.5 s |

## Cause

`callOwner` dialed a connection for each call, had only the direct link, and ran inside the client's command. Each of a resolver's R checks of secondary locks repeated the whole decision, R + 2 serial calls. Each waiter checked its holder by itself.

## Fix

- **Routes.** A call uses the server's shared connections. After a failure, or 250 ms of silence, it is also sent through a third adapter, and then through the placement leader. The first response counts. The three commands are ones that clients repeat and delay too, so a duplicate is harmless.
- **One decision.** The primary key's owner probes all regions without writing, 64 at a time, and then rolls back only the first missing lock, as before. Each other adapter sends it one ordinary check of the primary key, which release 0.5.0 answers correctly as well. All requests on an adapter share one run, and the run outlives the request that began it.
- **Stale secondary locks** are checked in the background, at most once a second for each transaction. The removal wakes the waiters.

The check of a lock on its own primary key stays inside the command. It concerns the command's own region and calls no adapter.

## Options

| Option | Why not |
|---|---|
| Keep the results of finished runs | Built first. Two seeds of the comparison with the model failed: a kept rollback hid a later commit of the primary key, which no client sends but the model answers. Without it, a request that arrives after a rollback or a fallback to two phases starts another run, but only one runs at a time. |
| Send the writing check to all regions at once | Built first. It rolls back every missing lock, where the model stops at the first. |
| Only a third adapter as the relay | A cluster of two adapters has none. Only placement would fail during a rolling upgrade, since 0.5.0 relays no command there. |
| Remember the route that worked | Not built. It saves 250 ms for each call until the keepalive fails the connection, and needs a timer to return. |
| One table entry for a transaction on both sides | After a move of the primary key, two adapters could wait for each other's run until its timeout. |

## Tests

`TestWideAsyncCommitIsDecidedOnce` counts the calls at two sizes. `TestAsyncCommitIsResolvedAcrossCutBetweenItsAdapters` uses each relay. `TestWaitersShareOneCheckOfTheirHolderAndDoNotWaitForIt` runs with and without a cut.

Two tests expected a stale secondary lock to be gone within the attempt that reaches the 4 s threshold. They now require it to survive all earlier attempts and to be gone at the next one.

The first version of the counting test ran until its timeout. A missing lock's rollback waits for the expiry watermark, which never advances with that fixture's timestamps.

## Cost

An owner that needs over 500 ms, as in a write stall, gets a call three times. A stale secondary lock fails one more attempt of a request that may not wait. `UnsafeDestroyRange` still has only the direct link, on one connection for each request and adapter: a late duplicate of a deletion is not harmless.
