# Failover with 100,000 regions

## Problem

With 100,000 regions at 15,000 a second, the rate was below 90% for the last time 12.4 s after an adapter was killed. The goal is 3 s. The guess was that reassigning and loading 33,000 regions took that long. It was wrong: the low seconds were the adapter's **return**. It was restarted after 5 s and warmed up for 5 s, and was then given a third of all regions at once.

All runs below have 5 million rows on four virtual machines of 8 cores, joined by tunnels. Three machines each run one node of every role, with the adapter on 2 cores. The fourth runs two front ends and is the first to saturate. Every run starts from the same copy of the data. The machines' speed drifted: a transaction cost the front ends 0.54 to 0.68 ms of CPU in like runs. No run had a failed transaction or a violation.

## Where the time went

| Step | Cost before |
|---|---|
| Detection | 1.35 s, as with few regions |
| Reassignment | 0.40 s in one run, 0.09 s of it until the first change. All sessions soon wait for some unassigned region, so moving the busiest first helps little. |
| `max_ts` | One timestamp for each change, none for each region |
| Region loads | One store read for each region, for intents and locks together: 5 to 6% of a saturated adapter's CPU, and a worker for the waiting command |
| Key filter loads | About 1% of its CPU |
| client-go after the kill | It tries one of the two other peers at random, so half of the first requests to a region get `NotLeader`. The hint works: 1,700 redirects a second came with 23 PD lookups. |
| client-go after the return | Its cached regions hold the restarted store's old epoch, so it distrusts the hint. It asks the other peer, backs off, and reloads the region from PD. Each client pays that for each region: 5,000 to 6,000 redirects a second, and about 20% less capacity for over 10 s. |

Count balancing moves only "idle" regions, meaning those too quiet to be reported. With 100,000 regions that is nearly all of them, and together they carry most of the load.

## Options

| Option | Result | Decision |
|---|---|---|
| Pace count balancing by the redirects that adapters report, at 2% of the requests | Peak redirects after the return fell from 5,100-6,300 to 1,800-2,700 a second, and the low seconds at 12 to 19 s disappeared. The adapter has its share of the load within 2 s, from busy regions. The counts converge at about 400 regions a second. | Built |
| A fixed rate of moves | The redirects of one move grow with the number of clients, which placement does not know | Not built |
| Load up to 32 unused neighbors in a region's first store read | Loads left the profile. Store reads in the first second after a start fell from 27,000 to 18,600. | Built |
| One scan of all locks after a hand-over | Needs a proof that a region was not written since the scan. Opening the neighbors needs no new rule. | Not built |
| Sort only the reported regions, replace tree entries in place, and look each region up less often | Reassignment takes 0.20 to 0.37 s in seven runs. Replacing in place was already part of the 0.40 s above. | Built |
| Two heap objects for a decoded region, not four | Collection took 3.9% of the adapters' CPU, against 5.4 and 6.0% | Built |
| Pool the latch and lock maps of idle ranges | Collection fell to about 2%, but admitting and releasing a write rose from 6.5 to 9.7%; one run | Dropped |
| 5 KiB more heap headroom for each region | A collection every 6 s, not every 2 s, for 490 MB. Adapter CPU was 0.430, 0.433 and 0.500 ms against 0.465, 0.458 and 0.467, and recovery was no better. | Dropped |
| Give a restarted adapter new peer ids, so that the first hint makes clients reload | Would save one of four calls for each client and region | Not built |
| Answer `NotLeader` without refreshing the topology | Would save about 13 ms of a redirect and 0.5% of the CPU, but a new owner could send clients back | Not built |

Pacing and the shared loads were measured only together; the attributions above come from the redirect counts and the profiles.

## Result

The seconds after the kill in which the rate was below 90%, and the last second with a median latency above 300 ms. "Over" means that the run ended first.

| Offered, adapter cores | Before | After | Few regions |
|---|---|---|---|
| 7,500, 2 | 1, 2, 4; over 25 s | 1, 2; 8 s | 1, 2; 5 s |
| | 1, 2, 12, 16, 19; over 25 s | 1, 2; 9 s | 1; 3 s |
| | 1, 2, 3, 6, 12, 13, 14; over 25 s | 1, 2, 4; 20 s | |
| 6,500, 2 | 1, 2, 13, 14; 17 s | 1, 2; 8 s | 1, 2; 4 s |
| 5,000, 1 | 11 seconds up to 14; over 22 s | 1, 2, 7, 19; 13 s | 1; 6 s |
| | | 7 seconds up to 14; over 22 s | |

With the larger heap headroom, five runs had their last low second at 2, 2, 2, 13 and 18 s. In the fourth the front ends were saturated, and the fifth had one core for each adapter.

## What remains

- **Collections on a saturated adapter.** On one core, two adapters are saturated. Nearly every later low second then contains a collection, which marks a million objects and engages the intake throttle, and the rate falls by a quarter or more. With few regions there were no such seconds. A topology without pointers would remove about a third of the objects.
- **The steady state.** A transaction sends 7.3 commands, not 6.8, because its keys lie in more regions. Adapters use about 10% more CPU: those commands, 3 to 4% for collection, 1.5% for region lookups and 1% for safe timestamps. Front ends use 7 to 17% more, mostly in client-go's region B-tree. At 5,000 a second p99 is 131 ms with few and with 100,000 regions. At 6,500 to 7,500, near the front ends' limit, the median second's p99 is 114 to 178 ms against 95 to 165 ms.

## Checks

Each of five injected bugs fails a new test: no pacing, no prefetch, prefetch of a region in transition, a shared load that stops at its first page, and one that ignores intents. The short fault suite passed 12 of 12 runs on 2 cores, 8 of them in a build that prefetches from one region on. On a single core it fails with lock wait timeouts and no violation, in 6 of 12 runs with these changes and 5 of 8 without. It also failed once in two runs on 2 cores of a busy machine; that run's output was not kept.

## On FoundationDB with packed rows

Three copies with files in memory, one 32-core machine, 500,000 rows and 100,000 regions. Each figure is one run.

| Cost that grew with the region count | Change | Effect |
|---|---|---|
| Each region searched its five tables for plain heads, serially, after every split, move and failover. | A shared load probes the span of all its regions once, and a split inherits the result. | After the split, a cluster without load made 6,000 store reads a second, which took about four cores on a busy machine. It now makes about 100. |
| A load took eight queries for each region, and a region with log entries five more. | One query for the locks and for each table's manifests, over all regions of a load. A second read completes what that leaves out. It is only in `experiments/stored-locks/checkpoints-and-loads.patch`. | The 7 to 8 s after an adapter's kill took 160,000 queries against 350,000. Before, at 6,000/s on a quiet machine, the rate was back at 90% in the sixth second. After, at 4,000/s on a busy one, it was in the fourth. |
| Garbage collection ran two regions at a time, each with at least five serial store calls. | One worker for each 512 regions, and one bound on the keys that all of them write. | Not measured. By count, 10,000 regions an adapter took 17 minutes at 20 calls of 10 ms each. |
| `UnsafeDestroyRange`: three adapters deleted every region at once, each with a record of its own and a read of the fence. | The owner goes first, with one record and one read of the fence for 1,024 regions. The others' calls wait for it. | 2,000 regions: 0.40 s against 1.68 s on a busy machine. TiKV takes 0.07 s, and syncs nothing. |

On a quiet machine at 6,000 a second, before the second change, `freight` had a p99 of 15 ms with few regions and 41 ms with 100,000, and the servers took 0.67 and 0.89 ms of CPU a transaction. That measurement began 9 s after the split, and still made 1,500 store reads a second against 150.

**Failed first.** Marking a region as packed during its load would also save the queries of its first second. But many tests hold a read of an absent key, which then never reaches the store. And taking the mark from the directory's current period made the search repeat without a pause while another change was pending; two of twelve seeds of the simulation found that.

**Still open.**

- A failover is bound by the client library's one network thread, at about 40,000 queries a second for each adapter. With the patch, each region still takes two probes for lost manifests, and one with log entries four queries and a commit.
- A dropped small table takes 20 ms against TiKV's 2: a record before and after it, a checkpoint, and the clear, each a commit.
- `regions/split` of `bench/breadth` takes 7 to 11 times TiKV's time, of which the 500 serial scatters are most. Placement answers each once the region has moved, and the PD double before it moves.
