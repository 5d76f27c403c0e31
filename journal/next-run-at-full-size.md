# Where the time goes at full size

`freight` at 15,000 transactions a second from 40 front ends, on 300 million rows, with garbage collection. [The machines](../docs/operators/sizing.md#method) are 44 shared virtual ones with 128 server cores. Every figure is from a single run. [One machine](where-the-time-goes.md) has its own table.

**Questions,** written before any machine is started. One machine cannot answer them: 300 million rows take over 200 GB in three copies, and loopback has neither the round trips nor the packet costs that [limited the last run](last-run-at-full-size.md).

1. What do format 4's sentinels and the per-transaction expiry rule cost at 15,000 transactions a second? [The table of where the time goes](full-size-after-the-redesigns.md) precedes both.
2. What causes the backlogs of up to 14 s at a constant rate? The last run traced only the one after a failover.
3. At 30,000 offered, does any transaction still fail, now that finishing work passes new work?
4. After a power loss of the placement members and an adapter together, is any acknowledged lock or commit lost? No run has dropped the witnesses' unsynced writes on a real disk.

**Answers.**

1. Nothing that these hosts can resolve: 1.0 to 1.1 ms of adapter CPU for a transaction, against 1.16 before both. They were not run apart.
2. A starved machine, each time that it was traced. Most often it was [an adapter that kept half of its load](bugs/starved-adapter-keeps-half-its-load.md). [Checkpoints that let the log fill](bugs/checkpoint-rounds-fill-the-log.md) added to it. Both are changed. A starved [stateless machine of FoundationDB](bugs/starved-commit-proxies-stop-the-cluster.md) is not.
3. None failed in two runs of 100 and 130 s, which committed 20,985 and 20,292 a second. The last run's failures took five minutes, so this proves little.
4. No, in two power losses.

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

## After

The build is 84be0e69, with the same patch. The run lasted 30 minutes, after 60 s of warm-up, beside the history checker, and an adapter's machine was lost for 4 minutes. It committed 14,999 a second, at a median of 82 ms and a p99 of 6.2 s. None of 27 million failed. The median second had a p99 of 232 ms.

**The lower medians are the hosts', not the code's.** The placement leader was moved to a quiet host by hand, and starved machines had been replaced: an adapter, a load machine, the stateless one, and three more in the fault tests. No change between the builds shortens a median transaction.

| Median, ms | Before | After | Limit |
|---|--:|--:|--:|
| `bill` | 253 | 130 | 44 |
| `scan_event` | 218 | 109 | 33 |
| `track` | 63 | 39 | 16 |

| Phase | Half | 90% | Last | Why the last was last |
|---|--:|--:|--:|---|
| A load machine's median, ms | 81 | 87 | 90 | No tail |
| A load machine's p99, ms | 5,943 | 6,693 | 6,722 | No tail: all waited for the same two events |
| An adapter's mean lock in one minute, ms | 9 | 14 | 50 | A slower machine, which lost 1.9 of 8 cores and the others 0.1 to 0.8 |

| Wait, ms | `bill`: median | Slowest | `scan_event`: median | Slowest |
|---|--:|--:|--:|--:|
| For its start, with all sessions busy | 0 | 7,948 | 1 | 7,944 |
| Timestamps but the last | 43 | 704 | 33 | 701 |
| The client, and the last timestamp | 11 | 103 | 11 | 88 |
| To the adapters and back | 24 | 94 | 20 | 76 |
| Overload control | 0 | 169 | 0 | 402 |
| The loops' queues, and execution | 2 | 137 | 2 | 147 |
| Store reads | 11 | 52 | 9 | 44 |
| Locks: the witnesses, or else the store | 18 | 166 | 12 | 115 |
| The slowest prewrite's store commit | 22 | 306 | 22 | 302 |
| Another transaction's lock or latch | 0 | 32 | 0 | 2 |
| A region that moves | 0 | 17 | 0 | 21 |
| **Total** | **131** | **9,727** | **109** | **9,842** |

| One minute | Computing | Tunnel | Stolen | Idle | Disk busy | Sent, MB/s | What it waited for |
|---|--:|--:|--:|--:|--:|--:|---|
| Adapters, 64 cores | 26% | 16% | 7% | 51% | 0 | 127 | Store commits of 12 ms, reads of 8, witnesses 3.5 |
| Placement, 12 | 16% | 29% | 3% | 52% | 27% | 3 | The other members' confirmations |
| Logs, 12 with a spare | 15% | 22% | 4% | 58% | 15% | 131 | Commits |
| Stateless, 5 | 32% | 24% | 2% | 42% | 0 | 128 | The slowest log |
| Storage, 38 | 29% | 23% | 5% | 43% | 11% | 138 | Reads |
| Front ends, 60 | 46% with the tunnel | | 6% | 48% | 0 | 42 | The table above |

**Why the slowest were slow.** 38 seconds had a p99 above 2 s, against 112 in [the last run](last-run-at-full-size.md), and they belong to two events. Thirty followed the starvation of the stateless machine, with a backlog of 14.5 s. Eight followed the loss of the adapter, with one of 5.7 s. Starved adapters caused none, although two lost over 4 cores for half a minute.

## Pushing it

The offered rate was 15,000 a second, unless a row says otherwise. No transaction failed in any run. Four recorded histories, of 171,000 transactions, had no violation. **The check of all rows was not finished,** so the invariants between tables are unchecked for this data. Its machine was starved, and it was stopped after 44 million keys. `kvbridge check` on eight machines then read 454 million keys without a problem, and finished three of its eight ranges before the machines were given back. One range slowed from 170 parts in 2.5 minutes to 5 in the next two, which was not traced.

| Load or fault | Build | Result |
|---|---|---|
| 30,000 a second for 100 s | c0e49bd5 | **20,985** committed. One starved adapter held all sessions, and the worst 5 s had 7,700. The best had 32,000. |
| 30,000 a second for 130 s | With the checkpoints' and the balancer's changes | **20,292.** The queue wandered among all adapters, whose busiest had its loops 75 to 100% busy, with 10.5 of 64 cores stolen. The last 20 s fell below 14,000, after the machines' records had ended. |
| Power loss of all placement members and an adapter, twice | With the checkpoints' change | The four processes were frozen at one instant, and their unsynced writes dropped 14 s later. Commits resumed 2 s after the members' start, and reached 90% after 5 s. A starved adapter then kept the backlog for minutes. |
| A log's machine lost, with a spare | With both changes | 4 s below 90% |
| An adapter's machine lost, twice | The same, and 84be0e69 | 5 s below 90% each time. Placement had reassigned its regions after 1.4 s; the rest was not traced. |
| A storage machine lost | With both changes | No second below 90% |
| All adapters restarted, four times | The changes so far | Backlogs of up to 3, 3, 8 and 6 s, which ended after 16, 40, 22 and 18 s. On c0e49bd5, with a starved adapter, 13 s, which ended after 48 s. |

The run of 30,000 a second on the final build was lost. It began before two load machines had ended the last, and the other eight needed 70 to 110 s to start. They were scanning, probably through the 4,700 empty regions that the history checker had left.

## What else was tried

| Attempt | Result |
|---|---|
| `--cache-mib 6144` on four adapters, beside four with 1024, for 10 minutes | From the third minute, 0.10 store reads for a command against 0.20, and 1 to 18% less CPU, which is within the noise. 17.5 GB were resident against 5.3, and still rising. The default stays, because an adapter cannot know that it has its machine to itself. |
| One commit proxy in place of three, alternated three times | No difference beyond the noise |
| A busy loop of the lowest priority on every core, for 45 s | The adapters' steal time fell from up to 4.8 cores to under 1, so much of it is probably the wake-up of halted cores. But a round trip rose to 5.9 ms, and the median to 240 ms. Not used again. |
| A placement leader that resigns when its own timers are late | Not built. With 37% stolen, a timer was 0.65 ms late against 0.18, which is below the resolution of Go's timers. |

## Wrong guesses

- "Empty caches cost a minute." They cost about 20 s, in which 400,000 indexes of runs are read. The two starts that took longer each had a starved adapter.
- "Commands that leave their loop after 100 ms feed the backlog." In two periods of one run, a command cost 116 µs with half of them detached, and 108 with 2%.
- "A cold command has one large cost." The profile's largest item is a fifth.
- "The import needs a pause." One importer with 32 workers wrote the first 4 GB at about 60 MB/s stored, and no replica was seen to lag. Three more joined after that.

## What stands in the way

1. **Timestamps:** 54 of a `bill`'s 131 ms, for five in series. Each waits for the client's previous batch, a round trip and the leader's confirmation.
2. **Round trips under load,** which take 2.3 to 3.1 ms at the median and 35 to 57 at the p99. A `bill` has 21 in series.
3. **One starved machine.** An adapter is relieved after 14 to 22 s. The placement leader and FoundationDB's proxies and logs never are.
4. **CPU at 30,000 a second.** A command costs an adapter 110 to 135 µs, and the tunnel 45 to 85 more. Their loops saturate near 30,000 commands a second, of which the cluster needs 240,000.
