# Leases and failure detection

## Problem

A killed adapter's regions must serve again within 3 s, client backoff included. A FoundationDB recovery stops every heartbeat for 5 s or more, and must depose nobody.

## Lease

The lease is 1.2 s, with a heartbeat every 0.2 s and revocation after 1.35 s of silence. client-go's backoff adds up to 0.5 s. Other durations were not tried. On real processes the offered rate was back within 2 s of a SIGKILL, and no live adapter was deposed at load averages of up to 185 on 32 cores.

Heartbeats overlap, so a lost one does not delay the next. Each uses the previous one's commit version as its read version, so a frozen storage node cannot stop them. The price is five commits a second for each adapter: an idle cluster of 100 adapters used about 5 cores in all on a busy virtual machine.

A refused connection is not used as proof of death. Only the lease can end reads.

## Telling an outage from a failure

| Attempt | Result |
|---|---|
| The detector commits a probe, and counts silence only while probes succeed | Worked, but deleting it failed no test. When commits stall all adapters are silent, which shows the same thing. Removed. |
| Wait three times as long while most adapters are silent | Failed in simulation. When the second of three adapters returned, the majority ended and the last was revoked at once for the whole outage. Silence is now cut back to a third of a lease at that moment. |
| The same, after a commit stall of 20 s | Failed in 7 of 20 runs. The first adapter to renew became a successor for two that had been silent longer than even the tripled delay. Silence is now not counted while all are silent. |
| An extra lease of grace after every slow round | With 100 adapter processes on an overloaded machine a failover took about 6 s. In simulation a store that stays slow prevented it for ever. The grace is now given once for each silence. |

None of these rules affects safety. Counted silence never exceeds the real time since the heartbeat was read, and the revocation conflicts with a later heartbeat.

Killing FoundationDB's master under load stalled transactions for 5 s, and stopping all three stand-in log nodes for 6 s stalled them as long. Neither revoked a fence.

## Checking the tests

Twenty-two rules were removed one at a time. Four removals first went unnoticed. Two were in the heartbeat's own fence check, which the engine's check masked, so the lease now has a test without an engine. One was the outage grace, masked by the majority rule. The fourth was the probe above. Each remaining removal fails at least one test.

## A saturated adapter

On separate machines a saturated adapter sometimes lost its lease. It was reproduced with `adapter --max-procs 1`, 40 front ends and 40,000 offered transactions a second. Heartbeats have their own connection and priority in the store, and the other adapters' took 6 to 8 ms in the same run. So the delay was inside the process, in the Go run queue behind thousands of commands. Goroutines have no priorities, and a locked thread needs a processor too.

| Servers, one run each | Heartbeat of the busiest adapter: mean, slowest |
|---|---|
| A goroutine for each command | 545 ms, over 2 s; 5 failed |
| Small commands on their stream's goroutine | 192 ms, 0.5 to 1 s |
| With the intake throttle (host steal time of 21%) | 15 ms, under 128 ms |

The throttle keeps the queue short: one stream in 50 ms times a `Gosched`, and after a wait of 40 ms every message must take one of `GOMAXPROCS` slots and yield. No lease rule changed. In the third run the load was also better balanced, because the leader does not relieve an adapter that looks as if it were failing; all three adapters were throttled. A fixed limit on commands in progress was rejected, because lock waiters would hold its slots while the commit that frees them waits.

## After a kill

A client that a peer redirects to the dead owner backs off, by 500 ms at a time once the lease has run out. The leader now tells the adapters which of them have been silent for a third of a lease, and a peer holds such requests until the failover commits. The hint changes no answer. Its gain alone was not measured on real processes; by client-go's schedule it is up to 500 ms.

## A frozen adapter

At 1,000 a second, one run: the regions moved 1.4 s after SIGSTOP. client-go gave the adapter up after 14.0 s, which is 13 s of gRPC keepalive and 1 s for its health check, by its own log. In the 0.22 s after that, 822 transactions committed, and the backlog was gone after 3 s.
