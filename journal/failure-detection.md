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
