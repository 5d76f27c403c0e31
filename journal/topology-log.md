# The topology is a log

## Problem

Adapters and placement need every region's owner and epoch in memory. With 100,000 regions nobody can poll the records, and a new placement leader must not answer with an older epoch than its predecessor did.

## Options

| Option | Verdict |
|---|---|
| Region heartbeats to placement, as PD has | Not built. An idle region costs a message, and a new leader knows nothing until they arrive. |
| Independent transactions on region records, plus a change counter | Not built. The counter serializes them anyway, and each kind of change needs its own way to settle an unknown result. |
| One ordered log; a change is computed from the mirror and commits only as the next entry | Chosen. |

The log gives three things from one mechanism. Validation is a function of an in-memory snapshot. An unknown result is settled by repeating the same commit until the sequence number is taken, then comparing a random token. A snapshot can be read at many versions and made consistent by replaying the log, so it is not bound by the 5 s window.

The cost is that changes are serial across the cluster. Batching hides it: 100,000 regions are split in 1.3 s in memory and in 7.9 s through client-go on the stand-in.

## A full mirror in every adapter

An adapter could keep only the regions that list it. It keeps all, because range deletion and the deadlock detector need the owner of any key, and because one `Topology` type then serves both sides. That is about 30 MB a node at 100,000 regions, and every node applies every change. With 100 adapters in one process, spreading 100,000 regions from one owner took 57 s against 2.5 s with three adapters: linear in the adapters, but on one machine all of it is paid by the same cores. An index by peer is the next step if clusters grow past that.

## What went wrong

- **Snapshot load.** Building the B-trees in a Go map's random order took 0.68 to 0.88 s for 100,000 regions. In id order it takes 0.24 s. Ids follow key order after a bulk split, so an aged cluster gains less.
- **Bounds for one node are not bounds for the cluster.** Each adapter estimated up to 100 region sizes a second and was notified of each change at once. Both looked small. With 100 adapter processes, splitting into 100,000 regions took 131 s. After giving the whole cluster 100 background estimates a second, and collecting the changes that do not alter an adapter's own counts, it took 28 s. The two changes were measured only together, on a machine shared with other load.
- **The pause of a move is a count of serial store calls.** It was 9. Trying the known topology before refreshing it made it 7: one commit, two calls for the new owner to read the log, four to load the range. The slowest read across a move fell from 48 ms to 26 ms at the median (one run each, at load averages of 76 and 57, so partly noise). A test counts the first three calls in simulated time. Sending the change itself to the new owner would save two more, but safety would then depend on an RPC.
- **The load of a range asked for a read version and read the fence.** The topology that shows the hand-over was read at a version that proves both, so the load is now one read and the pause four store calls. `TestReturningOwnerForgetsCacheAndLocks` fails if that version is not applied.

## What 100,000 busy regions cost

From CPU profiles of `freight` on 1 million rows, against about 150 regions. The machine was too noisy to time each fix.

| Where | Cost | Fix |
|---|---|---|
| Adapter: finding an open region in a `sync.Map` | 3.5% | a paged array indexed by id |
| Adapter: every client polls the least safe timestamp, which visited every region | 1% for each front end | the result is reused for 0.2 ms a region |
| Adapter: advancing all safe timestamps in one burst | not in the profile's 6 s | 100 regions at a time |
| Adapter: a region's key filter waited for 64 absent reads | 2.56 store reads a transaction | a small first load after 2; 2.11 reads |
| Adapter: garbage collection of the larger heap | 4% | none |
| Placement: reports of 2,048 regions | 5% of a core | regions below 1/4,096 of the load are omitted |
| client-go: its region B-tree | 5% | none possible |
| Scans and batch gets cross regions | 100 invoice lines take about 7 serial scans | none; that is 20 keys a region, where 8 TB would have thousands |

## Runs with many regions and with moves

On 1 million rows and a shared machine, without a failed transaction or a violation:

| Run | Result |
|---|---|
| A split and a move every second, at 7,000 a second | p99 136 ms, against 143 ms before and 341 ms after without them; pause 20 ms at the median and 64 ms at most |
| The same at 8,000 a second, overloaded | pause 34 ms at the median and 113 ms at most |
| 100,000 regions, at 5,000 a second | p99 118 ms against 48 ms with about 110 regions; 11% more server CPU |
| SIGKILL with 100,000 regions, at 5,000 a second | 90% of the rate after 1.5 s for the placement leader and 2.0 s for an adapter |
| SIGSTOP of an adapter, at 1,000 a second | its regions move after 1.4 s; client-go gives it up after 14.0 s, and exceeds the offered rate within 0.3 s of that |
| Rolling restart, five runs | 5,000 to 11,200 a second carried, of 8,000 or 15,000 offered |

On a machine of its own with 5 million rows, at dbc6f56, 100,000 regions cost 5% more server CPU and 9% more front-end CPU at 15,000 a second. They doubled p99, from 42 to 87 ms, and 20,000 a second left a backlog. After an adapter was killed and restarted 5 s later, the rate was below 90% for the last time 12.4 s after the kill. [The profile](many-regions.md) shows that the cause was its return.
