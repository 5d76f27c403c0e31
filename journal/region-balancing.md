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
