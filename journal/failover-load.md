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
