# A closed adapter opened connections that nothing closed

- **Found by** CI: seed 1051 of `TestSimulation` ended with the goroutines of two gRPC connections left, in 1 of 96 and 1 of 192 runs with the race detector. No answer was wrong, and a real adapter exits after `Close`.
- **Cause.** gRPC's `Stop` does not wait for handlers. A status check that outlived `Server.Close` asked the other adapters for a lock's TTL, and the pool of peer connections, which had been closed, dialed them. `GODEBUG=tracebackancestors=10` showed the callers.
- **Fix.** The closed pool refuses. The check treats that like any adapter that does not answer, and expires nothing.
- **Other pools.** Those of placement's forwarder, of the adapter's relay through placement and of the stand-in's endpoints refuse already. Those of the deadlock client, a range destruction, the router's links, the migration and the trace runner are closed after their users have ended. Every other connection is closed by the function that opened it.
- **Test.** `TestClosedPeerConnectionsOpenNoConnection`.
