# Balancing with few regions

## Problem

A fresh cluster has one region, and must use all adapters within seconds. PD splits every region above a request rate and then spreads the parts. Here a region holds no data, so its only use is to divide load, and each further region costs a transaction more prewrite and commit requests and fewer one-phase commits.

## Choice

The leader pairs busy adapters with quiet ones and moves whole regions if some fit the difference. Otherwise it asks the owner to split one at the sampled key that cuts off that difference. Splitting by a rate threshold was not built.

| Case | Balanced after | Regions |
|---|---|---|
| 3 adapters, uniform keys, simulated | 2.8 s | 3 |
| 8 adapters, uniform keys, simulated | 5.2 s | 10 |
| 3 adapters, `freight` at 3,000 a second, from one region | about 3 s | 4 |

A split needs 5% of the samples on each side. Without a floor, a single hot key would have its neighbors shaved off for ever.

## What went wrong

- A test expected no change at all under a steady load. An imbalance just below the tolerance crosses it by noise once, some time later, so the test now bounds the number of changes.
- Regions moved to a restarted adapter about a second after it registered, and p99 rose from 50 ms to 152 ms in that second (one run). client-go backs off when it is redirected to a store that it still marks as unreachable. A restarted adapter now waits 5 s. The rerun showed 61 ms, but on FoundationDB, so the two are not a clean comparison.
- Evening out counts scanned in key order, and so always moved the first region, whose owner runs the deadlock detector. It is now skipped.
- During a client stall every region looks idle, so counts are evened out with regions that are really busy. Load balancing corrects that afterwards. It is left as it is.

## The second balancer

The first one tolerated a difference of a quarter, took a minute to spread new row ids over 14 machines, and followed a table scan from region to region. Reading it gave four causes.

- It never split while 256 small regions could move, so an adapter with a hot table tail first gave away everything else.
- A step relieved an adapter toward one other adapter only.
- The split key was a quantile of past keys. Inside an ascending sequence all later requests fall on its right, so the split did nothing. The key now comes from the older half of the samples and its effect is measured on the newer half.
- It evened out requests, but machines differed in speed by a factor of two. Targets now follow requests per unit of CPU utilization. Utilization is concave in load, because batches grow, so this understates a deviation and converges from below.

Both were run in simulated time, the first once and the second five or six times (`internal/routing/balance_test.go`). Each row isolates mostly one cause, but the changes were not measured one at a time.

| Case | First | Second |
|---|---|---|
| 8 adapters, 3,000 regions, 40 ascending sequences in the last: time to balance, and moves | 10.6 s, 2,085 | 3.0 to 3.4 s, 414 to 518 |
| 8 adapters from one region | 5.2 s | 2.0 to 3.6 s |
| A scan alone: changes in a minute | 107 | 1 to 7 |
| A scan beside steady load: changes and moves in a minute | 39, 219 | 1 to 5, 15 to 54 |
| One of three adapters at half speed, whose share should be 1,000 a second | 1,996 | within 250 |
| SIGTERM when every second region is busy: the busier successor's share | 97% | below 65% |

On real processes under `freight`, the three adapters' CPU times over a run differed by 5 to 17% in eight runs, and by 29% and 45% in two overloaded runs of 10 s that began right after a restart, with all regions on one adapter. The first balancer reached 4% and 11% in two runs with 112 regions, so no gain is shown on three equal adapters. The second was not run on separate machines.

Wrong guesses:

- A token bucket of one step in 20 s did not calm a scan: 7 to 17 changes and about 130 moves a minute, because every token was spent on the scan. The budget now returns only after a stable period.
- With that, 2 to 12 changes remained. A scan leaves an adapter below its target for twice as long as above it, so deficits triggered steps. A throttled step now needs a three times longer deficit.
- Requiring an uninterrupted deviation left 12% uncorrected, since noise reset the integral. It now decays.
- After a restart of the whole cluster, the adapter that had stopped last owned everything for 5 s, as all were warming up. They are now balanced at once.

Not built: packing a light load onto fewer adapters. More commands would share a message, but a burst would then need moves, and CPU is not scarce at a light load.

## Rolling restart

An earlier run had failed at 2,000 a second on an overloaded machine. That did not recur: six runs on 1 million rows had no failed transaction, one of them before the second balancer. None carried its offered rate, so the script now fails in that case too.

| Offered | Carried | Host steal time | Other jobs' share of the CPU |
|---|---|---|---|
| 15,000 (first balancer) | 8,554 | not read | not read |
| 15,000 | 5,243 | 6.3% | 14% |
| 15,000 | 4,952 | 0.1% | 14% |
| 15,000 | 11,178 | 0.2% | 0% |
| 15,000 | 10,227 | 0.5% | 9% |
| 8,000 | 6,903 | 11.7% | 5% |

Low-priority jobs on the load generator's cores cut it to about 5,000 a second. In the run without them, the generator used all of its 11 cores for 14,000 a second before any restart, and the rate halved while storage nodes and adapters were restarted only 2 s apart. Whether a restarted storage node slows the cluster for longer than that was not separated from the noise.

## Split keys on FoundationDB

On separate machines, placement logged "no valid key found for split" about every 15 s. That cluster was gone, so the cause comes from FoundationDB's source and a local reproduction. `getRangeSplitPoints` divides each shard by itself and adds the shard boundaries. Asked for halves of a region whose shards are each smaller than a half, it returns only the boundaries. Those are the shortest prefixes that separate two keys, so in the history and chunk tables they did not decode and were dropped: the region kept growing, and was tried again at each new size estimate. In the head table they decoded, but the first ones were taken, which split unevenly. The in-memory store and the stand-in return whole, evenly spaced keys, so no test saw it.

`FindSplitKeys` now asks for 16 points a part, takes evenly spaced ones, and reads a truncated point as the prefix of a key. On FoundationDB 7.4.11 with 400 MB in the history table, once its shards had split, the old request gave 22 points of which none decoded; the new one gave row 19,957 of 40,000. A region whose largest table belongs to a single key still has no split key, and is still logged.
