# Load after a failover

## Problem

[On separate machines](peak-on-foundationdb.md#faults), recovery from an adapter's partition took 38 s. One successor had 40% of the prewrites and 16,000 queued commands,
and the balancer made no step for 20 s. Two rules caused that.

- A failed adapter's regions went only to their peers. The parts of a split region have the same peers, so two of four survivors could get everything.
- Capacity was the served cost divided by CPU utilization. A saturated adapter serves exactly its capacity, so four saturated adapters look balanced whatever they are offered.

## Change

Each load report has the adapter's queue delay: the wait of commands for the event loop, plus the commands at the admission gate divided by their rate.
A delay of 200 ms halves the adapter's capacity. A delay that all adapters share, as on a slow store, changes no share.

A busy adapter's regions go to the survivor with the least load for its capacity. A peer is still preferred within 8%, because any other successor costs each client
a request to placement. An idle adapter's regions stay with their peers.

| In virtual time | Before | After |
|---|---|---|
| 700 equally busy regions fail over to four survivors, of which the first has a queue | the two peers get all | 100, 200, 200 and 200, within 20% |
| Three adapters serve the same rate, and one has a queue of 0.5 s | no step | it has a fifth of the load after 5 s |

Neither was measured on separate machines.

Adding the queued commands to the load was rejected. The balancer moves regions by their served cost, and commands queue before their region is known.

## A cold successor

The plan was that each owner saves its hot keys, and its successor prefetches them. `ownership/prefetch.go` only loads the locks of neighboring regions.
But with [packed rows](packed-rows.md), one block read warms 10 to 400 rows. On FoundationDB with 500,000 rows at 3,000 a second, after a SIGKILL of one of three adapters, in one run:

| Second after the kill | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| Store queries of the survivors | 432 | 5,237 | 1,204 | 648 | 627 |
| p99, ms | 131 | 1,704 | 979 | 37 | 51 |

The p99 is the wait for the lease. Warming took about 6,000 queries within two seconds, so the list was not built. Data far larger than the caches was not measured.

## Where a failover's time goes

`bench/faults.sh` on an otherwise idle machine at 8,000/s, with three adapters, FoundationDB's files in memory and 500,000 rows. One run. No transaction failed.

| Fault | Seconds until 90% of the rate | When the node returned |
|---|--:|---|
| An adapter is killed | 1.7 | No second below 90%; p99 127 ms in one |
| The placement leader is killed | 1.6 | No second below 90% |
| A storage process is killed | 0 | The same |

| After the adapter's kill | Seconds |
|---|--:|
| The lease runs out, and the fence is revoked | 1.38 |
| The rest of the log is read; its first 19 MB were read meanwhile | 0.1 |
| Witnesses, adoption of 68,000 keys, locks and the first answers | under 0.35 |
| The backlog, at up to 16,000/s | 2 |

The lease is three quarters of the stall, and a shorter one was not tried. Each survivor read about 13 MB to warm its caches, so a list of hot keys still does not pay at this size.

With a split and a move each second, the p99 was 39 ms, and 28 moves paused their regions for 22 ms at the median and 42 ms at most.

An earlier run had 1 million rows and two threads for each adapter, so that two adapters could carry only the offered rate. It took 2.7 s after the adapter's kill and 5.4 s after the leader's, and showed two faults:

- **The log was read after the revocation**, in 260 ms. Every adapter now reads a suspect's log once it has missed heartbeats for 0.55 s, and after the revocation only what lay above the header's settled sequence number. The owner rewrites that header after each MiB. The remaining 95 ms were not divided further. The gain should be larger between machines, where it was not measured.
- **A new leader moved 31 busy regions as idle ones.** Its first two load reports covered the second without timestamps. One adapter reached 151% of its share, and the rate stayed low for 4 s. A new leader now evens out counts only after 5 s.

The two runs differ in more than these changes, so the gain of each was not measured by itself.
