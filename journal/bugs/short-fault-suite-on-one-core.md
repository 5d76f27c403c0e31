# `TestShortFaultSuite` on one core

The test fails with lock wait timeouts on one core ([earlier runs](../fault-testing.md#the-failure-of-testshortfaultsuite)).
A developer (a model) looked for a cause in the code and found none. The test is unchanged.

Its command ran twice under `taskset` on one core of a shared 32-core machine. Latencies are of the first segment.

| Seed | Load average | CPU time of elapsed time | Commits of 100 offered a second | Median `track`; `bill` | Failed | Violations |
|---|---|---|---|---|---|---|
| 2992063978 | 256 to 315 | 195 of 209 s | 87 | 1.0 s; 6.5 s | 25 | 0 |
| 1680110494 | 55 to 81 | 139 of 146 s | 99 | 0.5 s; 1.5 s | 0 | 0 |

The machine's disk was briefly full during the first run, and the store changed its commit limit, which may have contributed.

| Hypothesis | Evidence |
|---|---|
| A busy loop | An idle cluster uses 0.36 cores, spread over twelve processes at 0.02 to 0.05 each. In the suite each node uses 0.03 to 0.08. Profiles of six nodes, of only 10 s each, show system calls, the scheduler and request handling, and no dominant loop. |
| A retry storm | After the second run's first segment, the adapters had served 17,571 prewrites for 16,722 commit commands, and 1,684 status checks. About 2,400 of 60,000 commands got a region error. These counts were not collected in the failing run. |
| A lock that is never released | In the failing run the longest transaction grew over five faults: 8, 21, 26, 36 and 72 s. `bill` kept committing, at 13.7 of the 20 offered a second. |

The core is saturated in both runs, and over 40% of its time is in the kernel. The history checker's twelve sessions and about three splits
or moves a second come on top of the offered rate. A `bill` holds its first account for several round trips, so at these latencies
the queues of the busiest accounts can grow until a wait reaches 50 s, as in [lasting overload](../lock-waits.md#lasting-overload).

Longer polling and heartbeat intervals would lower the idle cost but lengthen failovers. That was not tried.

A third run (seed 2506584795, load average 100) used 175 of 182 s of its core, and had 105 failed transactions and no violation.
The suite itself cannot be an expected failure, because it sometimes passes on one core. `TestSaturatedRowTimesOutNoMoreWaitersThanItMust`
shows the queue alone, in virtual time: every release grants the lock, and waits still reach 50 s.
