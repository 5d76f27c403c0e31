# 300 million rows with more adapter cores

**Questions,** written before the machines were started. One machine cannot answer them: the data takes over 200 GB in three copies, and the bottleneck, CPU for cold commands that each arrive in a packet of their own, does not appear on loopback.

1. [The previous runs](full-size-after-the-redesigns.md) gave the adapters 48 of 128 server cores, and they were the limit. With 64, do 15,000 transactions a second hold for 30 minutes, with garbage collection and a lost adapter?
2. The last of those runs failed 123 transactions, and an earlier build none. Is that a regression?
3. What do the import's two untested changes gain?
4. Does the final check of all rows pass after a lost adapter, log and storage machine?

The smallest cluster that answers them has the target's 128 server cores: 8 adapters of 8 cores, 3 placement members of 4, 3 logs of 3, 1 stateless machine of 5, and 19 storage machines of 2, which the data needs for their disks.

**Answers.**

1. Yes, with short backlogs: 15,030 a second for 30 minutes, and none of 27 million transactions failed. The median second had a p99 of 503 ms, but the whole run one of 4.4 s. 30,000 a second was not held: 26,003 were committed.
2. No regression was found. Lock waits fail in every build once the offered rate stays above the capacity. [Counting lock holders](overload-lock-holders.md) cut them from 221 to 26 here.
3. The import's steady rate doubled to about 200 MB/s, but an empty database can trap it on three storage processes.
4. Yes: 698 million keys in 382 s, with no violation. Neither had the two recorded histories, of 51,509 transactions.

Ten machines of 6 cores ran the 40 front ends. The hosts were as noisy as before: in samples of 30 s the adapters lost 3 to 9 of their 64 cores to other tenants, and single machines over half. Two machines with much steal time were replaced before the runs, and a load machine between them. The runs are single and sequential, and the data grew from 60 to 91 GB meanwhile. FoundationDB ran with `relocation_parallelism_per_source_server` at 10 from the second import on.

## Rates

*Before* is 9a5efff3, and *after* is d39b9364, whose adapters count lock holders against the overload limit. Every run has garbage collection.

| Build | Offered | Duration | Adapters' caches | Committed | p50 ms | p99 ms | Failed |
|---|--:|--:|---|--:|--:|--:|--:|
| Before, an adapter lost for 4.5 minutes | 15,000 | 30 min | after the import | 15,030 | 135 | 4,424 | 0 |
| Before, one load machine starved | 30,000 | 100 s | warm | 28,876 | 708 | 46,629 | 0 |
| After | 30,000 | 5 min | empty | 26,003 | 31,932 | 59,376 | 26 |
| Before | 30,000 | 5 min | empty | 24,101 | 35,160 | 77,398 | 221 |
| After, four faults | 15,000 | 8 min | empty | 15,281 | 194 | 13,631 | 0 |
| After, three faults | 15,000 | 160 s | warm | 14,609 | 208 | 11,805 | 0 |

A committed rate above the offered one includes the warm-up's backlog. In the 30 minutes no minute had less than 14,880 a second. 97 seconds had less than 90% of the rate, and 112 a p99 above 2 s. The worst backlog was 14 s, in the first minute, and later ones reached 6 s. The failover explains one of them; the others were not traced.

**The same 128 cores gave 30,000 a second in their best minutes, against 21,000,** by moving 16 cores from storage and logs to adapters. That compares different days' hosts. A transaction cost the adapters 1.16 ms at 15,000 a second, as before, and about 0.9 ms at saturation.

| Cores in use, of the role's | At 15,000 | At 30,000 offered | Stolen, in the same samples |
|---|--:|--:|--:|
| Adapters, 64 | 17.3, and 9.4 for the tunnel | 25.7 and 11.4 | 9.4 and 3.3 |
| Storage, 38 | 13.1 and 9.1 | 14.3 and 10.3 | 3.0 and 4.0 |
| Logs, 9 | 1.6 and 2.0 | 1.6 and 2.0 | 1.1 and 1.0 |
| Placement, 12 | 1.9 and 2.5 | 1.9 and 2.6 | 2.0 and 1.3 |
| Stateless, 5 | 1.7 and 1.2 | 1.6 and 1.2 | 0.2 and 0.2 |

Of 108,000 commands a second, 71,000 were prewrites and commits: 4.3 of each for a writing transaction, one for each region. In an adapter's profile, FoundationDB's client had 18%, system calls 12%, packed reads 10% and allocation 6%.

**Empty caches cost a minute.** After all adapters had been restarted within 30 s, the first 12 s served 4,000 a second of 15,000, and the backlog lasted 65 s. At 30,000 offered, that minute made most of the backlog. The log of slow requests named admission for 81% of the logged time in the first 15 s, and store reads for 5%. So overload control may hold back more than the cold reads require; that was not tested.

## Faults

At 15,000 a second, which is about half the capacity. No transaction failed.

| Fault | Consecutive seconds below 90% | Afterwards |
|---|--:|---|
| Adapter machine destroyed, twice | 4 and 5 | One and three more such seconds. Its replacement cost nothing visible. |
| Adapter killed, and started after 30 s | 3 | |
| Placement leader killed | 2 | |
| Storage machine killed, and started after 15 s | 0 | |
| Storage machine destroyed | 10 | |
| Log machine destroyed, twice | 4 and 4 | The first time three more such seconds. The second time, with an adapter also missing, the rate stayed near 70% for the run's last 27 s. There was no spare log machine. |

The history checker ran in the 30 minutes and beside the last three faults. It did not start for the run with four faults, because its binary was missing on the load machine.

## An import into an empty database

An empty FoundationDB is one shard on three storage processes. The importer gets as far ahead as the fastest of them allows, because the adapters' throttle asks any one replica whether a write is readable. The others then lag, and FoundationDB hardly moves shards away from a team that lags.

| Attempt | Lag of the slowest replica | Data on the first team | Moved off it |
|---|--:|---|--:|
| Defaults | 28 to 37 s | 17 GB after 9.5 minutes, of 24 GB of disk; **abandoned** | not measured |
| 10 moves for each source, in place of 2 | 20 to 56 s | 5.9 of 6.8 GB after 3.5 minutes | about 8 MB/s |
| The same, importers paused for 2.5 minutes | 0 after 80 s | 0.8 of 7.5 GB | 70 MB/s without lag |
| Resumed | 0 to 10 s | even | |

After the pause, the other 88% of the 138 GB took 10.3 minutes: about 200 MB/s, against 108 for the whole of the last import. With the slow start and the pause it took 986 s, or 140 MB/s. A commit then took 93 ms, the stateless machine sent 259 MB/s, and no role used half of its cores.

**Not fixed.** FoundationDB's cheap health key has no figure for a replica's lag; only the full status has. A bulk throttle on that figure would also slow every large transaction while any storage process catches up after a restart. The manual tells the operator to pause the import.

## Wrong guesses

- "More parallel moves spread the first shard in time." The lag was the limit, and the knob is not shipped.
- "The final check is too slow for this size." It reads the largest rows first, at the 570 MB/s that one machine receives, and the small ones later: 1.8 million keys a second in all.
- "The new overload control is slower", after its first run. That run had empty caches and the one before it warm ones. With equal starts it was 8% faster, which one pair cannot distinguish from noise.

## What stands in the way

1. **Backlogs of seconds,** which set the p99: a starved machine, a failover or empty caches stop a part of every transaction.
2. **CPU for each cold command,** and nine commands for each writing transaction's commit.
3. **The first shard** of an empty database.
