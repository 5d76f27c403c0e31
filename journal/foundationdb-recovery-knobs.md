# FoundationDB's recovery knobs

## Problem

Commits stop for over 5 s after a log is killed, and for 20 s after it freezes. Most of that is detection. The targets are 3 s and 8 s.

| Knob | Default | Tried | Effect |
|---|--:|--:|---|
| `failure-detection-delay` | 4 | 1 | How long reconnecting must fail |
| `connection-monitor-loop-time`, `connection-monitor-timeout` | 1, 2 | 0.75, 1.5 | When a silent connection is closed |
| `health-monitor-connection-max-closed` | 5 | 2 | A peer with more closures in 30 s counts as failed. Only this finds a frozen process, whose kernel accepts each reconnection. |

## Measurements

FoundationDB 7.4.11 with three copies and four log processes, on one machine with a load average of 55 to 160 on 32 cores. `freight` ran at 100/s.
Each cell is one run: the p99.9 of its transactions in seconds, which is about the longest stall, and in brackets the recoveries. No transaction failed in these runs.

| Fault | Defaults | Delay only | Delay and monitor | All four |
|---|--:|--:|--:|--:|
| A log is killed | 5.6 | 2.2 | 2.2 | 1.4 |
| A commit proxy is killed | 5.5 | 2.1 | 3.7 | 1.9 |
| A log is frozen | 20.4 | 20.7 | 16.1 | 6.6 |
| A log pauses 8 times for 1 s | 1.0 (0) | | | 1.0 (0) |
| A log pauses 5 times for 2.5 s | 3.7 (0) | | | 2.7 (1) |
| A log pauses for 5 s | 5.6 (0) | | | 5.4 (0) |
| All of FoundationDB's packets are lost 6 times for 1 s | 1.7 (0) | 1.7 (0); 1.7 (0) | 1.8 (0) | 2.1 (1); **19.7** (3) |
| The same 5 times for 2.5 s | 5.4 (6) | 6.3 (6); 5.3 (5) | **11.9** (5) | **38.5** (10); **29.9** (3) |

Saturation caused no recovery: none with all four knobs in two closed loops of 110 s, one of them with all of FoundationDB on two cores, and none with the defaults on two cores.

## Choice

Only `failure-detection-delay = 1` is shipped.

The guess was that the risk lies in spurious recoveries at saturation, and by that test all four knobs would have been shipped. It lies in faults that hit every
connection at once. Three closures within 30 s then mark every peer as failed, which probably leaves the cluster controller nobody to recruit until the closures are 30 s old.
The shorter monitor alone doubled the stall in its one run, and does not bring a frozen log near 8 s.

So a frozen log still costs 20 s. The remedy that [works for an adapter](unreachable-adapter.md) is to kill the frozen process, but `fdbmonitor` has no watchdog.
