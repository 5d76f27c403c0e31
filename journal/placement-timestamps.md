# Placement: the lease and the timestamps

## Problem

A timestamp that goes back panics the client. One that jumps forward expires live locks, because clients compare a lock's 3 s TTL with the physical part of a fresh timestamp. One that stands still keeps crashed clients' locks alive.

## Lease and bound in one record

PD has two records, a 5 s etcd lease and a bound 5 s ahead. We need failover within 2 s, and then such a bound is still about 3 s in the future when the successor starts above it. `TestFailoverDoesNotExpireLiveLock` fails when `boundLead` is set to 5 s.

With a bound 1 s ahead, both records need renewing several times a second, so they are one record and one write: every 200 ms, valid for 1 s, taken over after 1.25 s. The bound has then passed, and the successor does not jump at all. On SIGTERM the leader lowers the bound to its last timestamp; otherwise each step of a rolling restart would add up to 1 s.

A follower counts at most 200 ms towards the 1.25 s for each poll that succeeds. Counting elapsed time would depose a healthy leader after every store outage, whenever a follower reconnected first.

## What the client sees

The PD client retries a lost connection every 500 ms, which rounds every failover up.

| Version | After a kill | After SIGTERM |
|---|---|---|
| Takeover after 1.5 s; port closed right after the release | 2.0 s | 1.0 s |
| Takeover after 1.25 s; port open until 250 ms after a successor is known | 1.52 s | 0.15 s, 0.19 s, 1.02 s |

The first row is from the in-process test, the second from separate processes. A client that is told `not leader` switches at once, which is why the port stays open. The 1.02 s run came right after the three kills; the likely cause, not confirmed, is gRPC's reconnect backoff towards a restarted member.

## Wall-clock steps

| Option | Step of +1 h | Step of -1 h |
|---|---|---|
| PD: max(wall clock, last + 1 ms) | Every live lock expires, and the next GC round passes running transactions | Physical time stands still, so no lock expires for an hour |
| Monotonic clock only | No effect | No effect, but drift is never corrected |
| Monotonic clock, slewed by at most 5% (chosen) | TTLs are 5% short | TTLs are 5% long |

Slewing alone leaves a hole: a successor that starts from its own wall clock brings the step back at the next failover. So the record carries the leader's physical time, and followers keep their own timeline from it. Only a member that has never seen a live leader uses its wall clock, and it yields 300 ms to those that have. After a restart of all members, an hour's step cannot be told from an hour's downtime, and the wall clock wins.

## Cost of a request

Services added through etcd's `embed` package run behind its interceptors, and with TLS behind gRPC's `ServeHTTP` transport. They also start only once etcd has a quorum. Placement therefore owns the port and passes etcd's calls to it over an in-memory connection. A timestamp request takes one mutex and one clock read.

Measured with 40 streams of single requests, on a shared 32-core machine:

| Setup | Load average | Requests/s | Server CPU a request |
|---|---|---|---|
| One process, 8 cores | 35 | 74,000, 75,000, 84,000 | |
| The same, with the profiler | 80 | 67,000 | |
| Separate process, `--max-procs 2` | 70 | 19,000 to 22,000 (9 runs) | 42 to 50 µs |
| Separate process, `--max-procs 8` | 68 | 23,000 to 31,000 (3 runs) | 55 to 58 µs |

The guess that the default codec would matter was wrong: marshalling is 4% of the server's profile. System calls are 43%, and most of the rest is gRPC passing each message through three goroutines. The next step would be an HTTP/2 path for this one method, which was not tried.

## A frozen leader

A successor leads after 1.25 s, but a client waits for its own 3 s timeout on the frozen leader's stream, and no other member can end that wait. A 3 s lock can expire meanwhile. Holding the physical time back at such a failover was not built, for the reason in `lock-expiry-after-outage.md`: timestamps would trail the wall clock for over a minute. The delay of expiry belongs in the adapters, whose own timestamp requests stall in the same way.
