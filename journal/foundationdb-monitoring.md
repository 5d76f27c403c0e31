# Monitoring FoundationDB

## Problem

An operator's trial on FoundationDB found that both disk alerts read metrics of the stand-in store, that five panels were empty, and that PD's API reported a capacity of 0. A full log disk stops all transactions, and nothing warned of it. The test of the dashboard had passed, because it only checked that some node of a stand-in cluster exported each name.

## Source of the figures

| Option | For | Against |
|---|---|---|
| A separate exporter | No code here | Another program to deploy, and `status` and PD's API need the figures anyway |
| The aggregate health key, which the throttle polls | Answered by a proxy; works with a full disk | Queues only: no disks, movement or backups |
| `status json` (chosen) | Placement already read it every 10 s, so it adds no request | Slow when the cluster is in trouble |

Every member exports the same series, so the metrics outlast a change of leader, and queries aggregate with `min` or `max`. A value that the last status lacks has no sample, because 0 would read as a full disk.

## The first version failed when the disk was full

It passed its test on a healthy cluster. Then a log's 2 GiB tmpfs was filled under a triple-redundant cluster of 7.4.11, with Prometheus running the shipped rules.

| Available | First version | Now |
|---|---|---|
| 133 MiB | `status` names the disk; both disk alerts are pending | The same rules |
| Under 50 MiB | **All disk metrics vanished and both disk alerts cleared.** `status` said only that FoundationDB did not report. | All three members export the disk, and `status` names it after 13 to 26 s |

With a full disk, `status json` takes 26.0 s (three of three reads), because its own transactions time out one after another. The timeout here was 10 s. Three changes followed:

- The timeout is 35 s, above the client library's 30 s. The availability probe has its own loop, so that it does not wait for the status.
- The disk alerts use the last sample of 3 minutes.
- `KvbridgeFoundationDBCommitsStopped` reads the throttle's rate limit. That was already 0 on all members 20 s after the disk had filled, while `kvbridge_store_is_available` was still 1.

## Backup age

The agents write `last_restorable_seconds_behind` every 40 s, so it is up to 40 s too low, and stays constant for 120 s after they die. The age is therefore the logs' newest version minus the restorable version, which needs no clock. A continuous backup of an idle cluster showed 60 s, and 83 s about 22 s after its agent was killed. A recovery advances versions by about 100 s and overstates the age by that much, so the threshold is 15 minutes.

When the last agent's report expires, the status looks as if there had never been a backup. The metric is then `+Inf`, so one rule covers a missing, a stuck and an abandoned backup. `status` does not count a missing backup as a problem: restart scripts wait for its exit status 0, also on clusters that have none.

## Capacity

PD's clients add up the stores' capacities, so each adapter reports an equal share. The status gives each process's file system size, but no identity of the disk.

| Rule | Error |
|---|---|
| Add all processes | Four processes on one disk count it four times |
| One disk for each host and size | A host with four identical disks counts one |
| That, times the ratio of the processes' data to one disk's used space (chosen) | Too low only while identical disks are nearly empty |

The shared case was measured (four processes on 4 GiB gave 3 × 1.333 GiB); separate disks have only a unit test. A wrong guess in the test: FoundationDB's total excludes the blocks reserved for root, which were 64% of the test machine's file system.

## Empty panels

The new test evaluates every query in a real Prometheus over a cluster on FoundationDB. It requires a finite value for each panel's query, and a series for each selector of each alert. Beside the stand-in's panels, which moved to `deploy/standin/`, three kinds of query had to change:

- The commit rate limit is `+Inf` on a healthy cluster, which a graph cannot show. The panel clamps it, as it does the backup age.
- The age of the collected safe point had no series before the first collection. It now starts as the adapter's uptime.
- A labelled counter has no series before its first event, so a rate also misses that event. The counters of alerts start at 0. Three panels with open sets of labels fall back to `vector(0)`; a second test checks their metric names.

Grafana was not available, so the dashboard's rendering is unverified.
