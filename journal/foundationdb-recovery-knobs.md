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

## First choice

Only `failure-detection-delay = 1` was shipped.

The guess was that the risk lies in spurious recoveries at saturation, and by that test all four knobs would have been shipped. It lies in faults that hit every
connection at once. Three closures within 30 s then mark every peer as failed, which probably leaves the cluster controller nobody to recruit until the closures are 30 s old.
The shorter monitor alone doubled the stall in its one run, and does not bring a frozen log near 8 s.

## The window

That attempt missed a fifth knob. The 30 s are `health-monitor-client-request-interval-secs`, and they are both the window in which closures count and the length of the penalty. A frozen process closes once in each ping interval plus timeout, so a window of just over two such periods finds it, and a brief fault is forgotten as soon.

`bench/faults.sh` at 200/s and a load average of about 40, one run each. Cells are the longest transaction in seconds, and in brackets the recoveries. Each fault lasted 14 s, which cuts the first column's freezes short. No transaction failed.

| Ping interval, timeout, closures allowed, window | 1, 2, 5, 30 (default) | 1, 2, 1, 7 | 0.25, 2, 1, 5 | **0.5, 1.5, 1, 5** |
|---|--:|--:|--:|--:|
| A log is frozen | 16.5 (0) | 6.3 (2) | 5.5 (2) | 4.1 (2) |
| A commit proxy is frozen | 16.4 (0) | 6.3 (2) | 5.2 (2) | 4.2 (2) |
| A log pauses for 2.5 s, repeatedly | 4.0 (0) | 4.0 (0) | 3.7 (1) | 3.6 (2) |
| All packets are lost for 1 s, repeatedly | 1.5 (0) | 2.6 (0) | 1.5 (0) | 1.5 (0) |
| The same for 2.5 s | 14.4 (3) | 22.2 (1) | 8.3 (2) | 4.2 (2) |

The last column is shipped. In two more runs its last row took 4.7 and 7.5 s. A closed loop of 100 s, with the whole cluster on six shared cores, had no ping timeout and no process marked as failed. Nor did these knobs cause a recovery on 48 machines with a ping p99 of 30 to 80 ms, at 15,000/s.

One cost: a process that resumes finds several closures of each peer at once, and takes them all for failed for 5 s. A cluster controller that did so was elected again, and stalled commits for 4.5 s.

## After a recovery

FoundationDB accepted commits 0.1 s after it had found the frozen log, but the first one came 1.5 s later. The cluster controller broadcasts the new configuration through a tree of degree five. The frozen process was an inner node, and the new read version proxy and a storage server were below it. Up to a fifth of all processes can wait so, which may be the low rate that followed a lost log machine. `dbinfo-send-amount = 1000` flattens the tree.

On an otherwise idle machine at 8,000/s, with files in memory, one run: 90% of the rate was back 1.5 s after a log's kill and 4.3 s after its freeze, and stayed.

With all shipped knobs, at 300/s and a load average of 160, the longest transaction of three runs took this many seconds. None failed.

| A log is killed | A log is frozen | A log is cut off | A commit proxy is frozen |
|---|---|---|---|
| 2.5, 2.9, 1.1 | 5.8, 5.0, 5.6 | 5.1, 6.2, 3.6 | 4.6, 4.7, 4.3 |

## A slow log

A log that is stopped for 90 ms of every 100 raised the median from 10 to 55 ms. The status document has no latency of a log, so kvbridge cannot name it. FoundationDB's health monitor can, by its pings.

| Variant | Result |
|---|---|
| Failed connections count too | It caused recoveries 8 and 23 s after an ordinary start, and after network faults had ended. A failure stays on record for 30 s. |
| Pings only: a quarter above 25 ms, for 4 s | With a spare log process, the log was replaced after 13 s, with a stall under 0.4 s. Without one, FoundationDB took it back 10 s later. No false alarm at a load average of 110, or at saturation. |
| The same on 48 machines, with a ping p50 of 5 to 10 ms | **Three recoveries in 18 s without a fault.** It blamed the proxies, and the noisiest log machine replaced the quietest. |
| Without the trigger | By its source, the status document then shows nothing. |

I had shipped the second row on the evidence of one machine, where pings cross no network. An absolute threshold is no safe default, and one that is high enough for those machines would miss this fault. The knobs are in `foundationdb.conf` as comments. An alert compares the median commit with the last day's instead, which also covers a slow disk. **So a slow log misses the 8 s.**

## A backup's start

At about 10,000/s on one machine, a backup tripled each log's input, from 20 to 60 MB/s, and later doubled it. In its first seconds, three of six storage servers went from 10 to between 32 and 36 MB/s of mutations, and the others stayed below 12. That confirms the guess that the backup's copy of all mutations starts on one team. Here that team kept up, and no second fell below 90% of the rate. Splitting the range in advance and the partitioned log were not tried.
