# Sharing writes between store reads

**Problem.** `freight` makes 2.2 store reads a transaction, nearly all with one query. They spread over nine connections, so at 12,000 transactions a second a request arrives every 0.3 ms and each has its own system calls and wake-ups. The client's writer goroutine alone was 6.7% of an adapter's CPU.

| Option | Verdict |
|---|---|
| Wake a writer goroutine, and share whatever is queued by then | The first version. It shares little until the CPU is saturated. |
| One request in flight on each connection | Adds up to a round trip, 2.7 ms between machines. Not built. |
| Send all of an adapter's reads to one replica | Triples the rate of a connection, but needs adapters assigned to replicas. Not built. |
| Wait 0.4 ms, but only if requests are frequent and another is unanswered | Chosen. A lone or sequential reader writes at once, on its own goroutine. |

**Measurement.** A quiet 32-core machine, 2 million rows, three alternating runs that differ only in this.

| | Writer goroutine | Short wait |
|---|---|---|
| Closed loop, transactions a second | 12,926, 13,863, 13,973 | 14,462, 14,293, 14,791 |
| Adapter CPU there, ms | 0.589, 0.564, 0.573 | 0.530, 0.540, 0.522 |
| Storage CPU there, ms | 0.332, 0.267, 0.290 | 0.277, 0.279, 0.268 |
| p50 at 12,000 a second, ms | 18.9, 20.1, 14.9 | 17.6, 14.3, 14.2 |

The estimate was 0.12 ms a transaction; it is about 0.06.

**What remains.** Storage takes 0.28 ms a transaction over three nodes and the log 0.14 to 0.18, against a budget of 0.25 for both. On one storage node, lookups took 2.6 to 7.4 s of CPU in 12 s, mostly in Pebble, the version window 2.3 to 2.5 s, and moving it to Pebble 1 s. The spread suggests that hashing about twenty shards to replicas divides reads unevenly. These 20 s runs include little compaction.

## Rejected: rotating over the replicas

The adapters' key filters cut store reads to 0.6 a transaction, too few for a connection to batch. Sending 64 consecutive reads to the same replica, whatever their shard, triples a connection's rate and evens out the load (`experiments/read-replica-rotation.patch`). It gives up the divided cache, so the patch turns itself off when a node waits for its disk.

In four pairs of 3 s windows, the mean read took 2.3, 2.4, 3.4 and 3.9 ms with it, and 1.7, 1.4, 4.7 and 3.0 ms without. Neither CPU nor TCP segments fell. The test was weak: the machine was overloaded, and then reads batch by themselves. Reads remain uneven without it: under `freight` on 1 million rows one node used 40 CPU seconds while the others used 26 and 30.

## Raw system calls

A fifth of a store node's CPU time is missing from its profile. Part of it is the runtime's monitor thread, which an ordinary system call wakes in an idle process. Sockets never block, so `internal/rawsocket` calls the kernel without telling the runtime. The wake-up itself was 2.2% of a storage node's profile. The whole effect was below the noise: in alternating windows the log used 177, 173 and 179 µs a transaction with raw calls, and 173 and 166 without. The package was later deleted for that reason.

Reno instead of the machine's BBR congestion control gave mean commits of 2.8 and 3.4 ms against 3.2 and 3.8 ms, also within the noise. It is not set.
