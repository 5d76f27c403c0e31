# Where the time goes at full size

`freight` at 15,000 transactions a second from 40 front ends, on 300 million rows, with garbage collection. [The machines](../docs/operators/sizing.md#method) are 44 shared virtual ones with 128 server cores. Every figure is from a single run. [One machine](where-the-time-goes.md) has its own table.

**Questions,** written before any machine is started. One machine cannot answer them: 300 million rows take over 200 GB in three copies, and loopback has neither the round trips nor the packet costs that [limited the last run](last-run-at-full-size.md).

1. What do format 4's sentinels and the per-transaction expiry rule cost at 15,000 transactions a second? [The table of where the time goes](full-size-after-the-redesigns.md) precedes both.
2. What causes the backlogs of up to 14 s at a constant rate? The last run traced only the one after a failover.
3. At 30,000 offered, does any transaction still fail, now that finishing work passes new work?
4. After a power loss of the placement members and an adapter together, is any acknowledged lock or commit lost? No run has dropped the witnesses' unsynced writes on a real disk.

## Before

The build is c0e49bd5, with [a patch](../experiments/transaction-trace.patch) that records the critical path of every eighth transaction. The run lasted 110 s, after 100 s of warm-up. It committed 14,992 a second at a median of 150 ms and a p99 of 869 ms, and none failed.

### Time and limit

The limit counts serial round trips of 2 ms, as between idle machines, and syncs of 0.4 ms. A timestamp is two round trips, because the leader asks the other members, and so is a store commit. Under load a round trip took 3.7 ms at the median and 32 ms at the p99.

| | Took | Limit | Count |
|---|--:|--:|---|
| Import of 138 GB | 876 s | 360 s | Three copies of the stored 60 GB leave the one stateless machine at 500 MB/s |
| `bill`, median | 253 ms | 44 ms | 5 timestamps, 4 requests, 2 store reads, 3 witness rounds, 1 store commit |
| `scan_event`, median | 218 ms | 33 ms | 4 timestamps, 3 requests, 1 store read, 2 witness rounds, 1 store commit |
| `track`, median | 63 ms | 16 ms | 1 timestamp, 3 requests, 3 store reads |

### Half, 90% and the last

| Phase | Half | 90% | Last | Why the last was last |
|---|--:|--:|--:|---|
| Import: 3,178 regions split and scattered, s | | | 70 | One importer did it. client-go scatters one region at a time. |
| Import: rows, four importers, s | 876 | 876 | 876 | No tail: each takes any segment that is left |
| Run: a load machine's median, ms | 143 | 173 | 208 | A slower machine, which lost 2.9 of its 6 cores to other tenants |
| Run: a load machine's p99, ms | 559 | 625 | 2,701 | The same machine |
| Run: an adapter's mean lock, ms | 14 | 25 | 28 | Slower machines: these two lost 2 of 8 cores, the others 0.4 to 1.1 |

The parts of a transaction, in ms. "Median" is the mean of percentiles 40 to 60, and "slowest" that of the last 1%. Each is a mean over the ten load machines.

| Wait | `bill`: median | Slowest | `scan_event`: median | Slowest |
|---|--:|--:|--:|--:|
| For its start | 1 | 56 | 1 | 70 |
| Timestamps but the last | 116 | 591 | 92 | 462 |
| The client, and the last timestamp | 28 | 119 | 29 | 131 |
| To the adapters and back | 36 | 144 | 31 | 130 |
| The loops' queues, and execution | 3 | 11 | 3 | 11 |
| Store reads | 14 | 19 | 12 | 29 |
| Locks: the witnesses | 25 | 42 | 18 | 33 |
| The slowest prewrite's store commit | 38 | 31 | 38 | 37 |
| Another transaction's lock | 0 | 22 | 0 | 1 |
| A region that moves | 0 | 4 | 0 | 23 |
| **Total** | **261** | **1,040** | **224** | **927** |

### What the machines did

Shares of each role's cores, over 60 s of the run and 30 s of the import. The network is a user-space tunnel, so its column is the cost of sending and receiving.

| Run | Computing | Tunnel | Stolen | Idle | Disk busy | Sent, MB/s | What it waited for |
|---|--:|--:|--:|--:|--:|--:|---|
| Adapters, 64 cores | 24% | 14% | 13% | 50% | 0 | 112 | Store commits of 24 ms, reads of 10, witnesses 7 |
| Placement, 12 | 12% | 20% | 25% | 43% | 25% | 2 | Its host, and the other members' confirmations |
| Logs, 9 | 17% | 22% | 5% | 56% | 16% | 105 | Commits |
| Stateless, 5 | 31% | 20% | 16% | 33% | 0 | 104 | The slowest log |
| Storage, 38 | 28% | 22% | 15% | 34% | 17% | 190 | Reads |
| Front ends, 60 | 38% with the tunnel | | 18% | 43% | 0 | 40 | The table above |
| **Import** | | | | | | | |
| Adapters | 14% | 5% | 9% | 72% | 0 | 113 | Store commits |
| Logs | 19% | 30% | 6% | 45% | 14% | 407 | |
| Stateless | 28% | 25% | 8% | 40% | 0 | 333 | |
| Storage | 29% | 21% | 14% | 36% | 16% | 308 | |

**The machines mostly wait, and over half of a write's time is timestamps.** The placement leader's host was starved: it lost 1.2 of its 4 cores. With the leader on a quiet host, the median timestamp took 10 ms in place of 27, and the median `bill` 169 ms.

A transaction costs the adapters 1.0 ms of CPU, for 8 commands, 1.4 store reads and 24 packets. The profile is flat: FoundationDB's client thread has 19%, system calls 13%, packed reads 8%, allocation 6% and checkpoints 2%.
