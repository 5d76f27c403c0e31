# An adapter that is frozen, or that only clients cannot reach

## Problem

Both faults leave clients on an adapter that the cluster cannot take them from.

- The kernel of a frozen process acknowledges packets, so client-go waits for gRPC's keepalive and a health check: 14 s, although the regions move after 1.4 s.
- An adapter that only clients cannot reach keeps its regions for the whole fault. [No rule for deposing it](roles-that-only-clients-cannot-reach.md) can tell that from one badly connected client.

## Frozen: a watchdog

Only the end of the process resets its connections. The unit's `WatchdogSec=3` kills it. A frozen machine needs nothing, because its packets go unacknowledged and client-go gives up after 3 s.

| `freight` at 500/s on the stand-in, on a busy machine, one run each | Seconds below 90% | p99 of the run |
|---|--:|--:|
| SIGSTOP | 14 | 14.0 s |
| The same with the watchdog | 2 | 2.5 s |

The supervisor in that run was a script that follows systemd's protocol; systemd itself only verified the unit.
A POSIX timer that sends SIGKILL would need no supervisor, but nothing would restart the process, and a debugger or a paused test cluster would kill it.
The notification comes from a goroutine of its own, so it shows that the process runs, and not that commands do.

## Cut from clients: a relay

The earlier analysis assumed that the remedy is to move the regions. It is enough to serve the client. client-go ignores a redirect to a store that it has marked
unreachable, and retries at the region's other peers with `is_retry_request`. A follower can pass that request to the owner, as it does a replica read.
That is right both when no client reaches the owner and when one does not, so nothing has to be decided.

A first attempt is still redirected. A relayed answer makes the follower the client's cached leader, and that redirect is how the client returns after the cut.
Until then each command of those regions takes three round trips and a read of the topology.

| When to relay | Outcome |
|---|---|
| Every retry | Not landed. Traces send retries to followers and expect `NotLeader`, as TiKV answers. |
| The third identical retry | A pessimistic lock never repeated: client-go recomputes its TTL for each attempt. |
| The third retry of one command, in any region | The guess was that no trace does that. One of 1,200 generated traces then got a relayed answer. |
| The fifth retry of one command in one region (chosen), and then all retries for that owner | No mismatch in those traces. client-go's backoffs for five rounds add up to 62 ms. |

A relayed call that fails has an unknown outcome, and can make a commit undetermined. Clients also retry at followers just after a SIGKILL, so a follower relays only on a connection that is ready.

| `fault-suite --faults cut-clients/adapter`, 20 s at 500/s, on a busy machine | 90% of the rate after | Longest transaction |
|---|--:|--:|
| Before | 21.0 s | 25.6 s |
| With the relay, two runs | 4.0 s, 3.8 s | 5.1 s, 5.0 s |

The 4 s are client-go's own: 3 s of `TCP_USER_TIMEOUT` and its health check. The history checker found no violation.

With two adapters a region has one follower, and client-go never marks its first attempt as a retry. Such a cluster gets no relay.
