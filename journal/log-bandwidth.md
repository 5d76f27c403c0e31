# Taking bytes off the stand-in's log

**Problem.** Between separate machines one connection carries 50 to 160 MB/s. Every committed byte crosses the leader's connection to each follower, and wide rows need 100 MB/s.

**Options.**

| Option | Verdict |
|---|---|
| Stripe Raft appends over several connections | A pair of machines carries 120 to 190 MB/s and one disk 220 MB/s. The ceiling would move only a little. Not built. |
| Partition the log | Needs a sequencer and a recovery protocol across partitions. Not built. |
| Stage large blocks on their storage replicas and log a reference | Chosen. Capacity grows with the storage nodes. |

Also, with five or more storage nodes, they stream from the followers, so the leader sends each byte twice instead of five times.

**Measurement.** `BenchmarkWideRows`: one process, in-memory disks, 8 storage nodes, every connection limited to 50 MB/s, incompressible 27 KB rows. One run each, on a loaded machine. It has not been run on separate machines.

| Path | Committed |
|---|---|
| Through the log | 47.7 MB/s, the link's limit |
| Staged | 112.9 MB/s |

**Trade-off.** Staging adds a round trip and a sync before the commit, and the client sends each byte three times. So the leader turns it on only above 32 MiB/s and off below half of that, and counts staged bytes in that rate, since it would otherwise oscillate.

**What kept it small.**

- A block is staged on all replicas or not at all. With a quorum, a replica would have to fetch single blocks from peers. A node that is down only sends its shards' blocks through the log.
- Only an old or empty disk can then lack a block. That node treats its assignments as new and copies its shards with the code that moves them.
- A commit succeeds only within one version window of its read version, so a block is garbage once Pebble is durable past that. No clock or handshake is involved.

The first old-disk test passed without meeting a missing block, because the log had been truncated and the node rebuilt itself for that reason. It now runs without truncation.
