# 300 million rows after the redesigns

**Questions,** written before the machines were started. One machine cannot answer them: the data takes about 300 GB in three copies, and loopback has no round trip.

1. Do event loops and packed rows hold 15,000 transactions a second on 300 million rows for 30 minutes, with garbage collection and a lost adapter? The previous format had a backlog for five of 14 minutes.
2. What is the highest rate on 128 server cores, is it 30,000 a second, and what limits it?
3. Where does a transaction's time go when a round trip takes 2 to 3 ms and nearly every row is cold?
4. How fast is the import, and how long does the recovery from a lost adapter, log or storage machine take at the peak?

The smallest cluster that answers them has 24 storage machines, because each has about 20 GB of disk for data, and the 128 server cores of the target.

**Answers.** 15,000 a second was not held for 30 minutes, and 30,000 is out of reach. Six adapters hold 15,000 while their hosts are quiet, and drain a backlog at about 21,000. One adapter on a starved host then sets the whole cluster's rate. No checked answer or recorded history was wrong in any run. The final check of all rows was stopped after 4.5 million keys: beside the rebuild of a storage machine it read only 125,000 a second. The redesigns halved storage's CPU and its bytes on disk, and gained nothing in the adapters: 1.2 ms a transaction, as before.

## The machines

6 adapters of 8 cores, 3 placement members of 4, 4 logs of 3 (three in use), 1 stateless machine of 8, and 24 storage machines of 2 cores and 2 processes. Ten machines of 6 cores ran 40 front ends. All are shared AMD EPYC virtual machines whose network is a user-space tunnel. **Other tenants took up to two thirds of a machine's running time, for seconds or minutes, and more as the morning went on.** So the runs below are single, and not comparable with each other in detail. Five adapter machines, a log machine and the stateless one were replaced between or during runs for that reason.

`bench/machines/sample.py` took every figure of a machine, and the clients' and adapters' histograms those of requests.

## Where the time goes

One quiet minute at 15,000 a second, with garbage collection, the history checker and a split or move each second, on the code of 530c7ee8. A transaction took 142 ms at the median and 440 ms at the p99.

| Share of the role's cores | Server | Tunnel and others | Stolen | Idle | Runnable threads that waited, in cores | Disk busy | Sent, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Adapters, 48 cores | 37% | 17% | 7% | 39% | 11.0 | 0 | 115 |
| Storage, 48 | 24% | 20% | 15% | 41% | 8.7 | 15% | 128 |
| Logs, 12 | 14% | 18% | 15% | 53% | 0.6 | 21% | 119 |
| Stateless, 8 | 13% | 14% | 5% | 68% | 0.1 | 0 | 117 |
| Placement, 12 | 15% | 20% | 12% | 53% | 1.5 | 29% | 2 |
| Front ends, 60 | 44% with the tunnel | | 14% | 42% | | 0 | 40 |

Measured from outside, an adapter machine at that reading is about 80% full. Its four event loops were busy for 57% of the time, and theirs was nearly the only queue that ever stood.

| ms | Least | Median | Slowest 1% | It waits for |
|---|--:|--:|--:|---|
| Round trip | 2.3 | 4 to 7 | 20 to 30 | The tunnel, at 58,000 packets a second on an adapter, and halted virtual cores |
| Timestamp | 4.6 | 14 | 64 | Two round trips, and the client's previous batch |
| Store read | 2.3 | 10 | 82 | A round trip, and FoundationDB's client thread |
| Witness batch | 2.7 | 5.7 | 26 | A round trip; the sync takes 0.3 ms |
| Store commit | 5.0 | 28 | 102 | The slowest of three logs, and the proxy's batch |
| Get | 4.6 | 13 | 627 | A store read; the slowest wait at a saturated adapter's gate |
| Lock | 7.3 | 25 | 273 | A store read, then the witnesses |
| Prewrite | 7.3 | 52 | 240 | A store read, the tick, then a store commit |
| `track`¹ | 18 | 45 | 199 | 8 round trips |
| `scan_event`¹ | 38 | 149 | 492 | 16 round trips and 3 syncs |
| `bill`¹ | 50 | 175 | 560 | 21 round trips and 4 syncs |

The least time counts serial round trips of 2.3 ms, as on an idle machine, and syncs of 0.4 ms. ¹ At 8,000 a second on cce4d223.

**The limit of the rate.** At one machine's 0.68 ms a transaction, 128 cores would allow 188,000 a second. Here the servers take 2.2 ms and their tunnels 1.6. The 24 storage machines are needed for their disks, which leaves 48 cores to the adapters. A transaction is 8 to 9 commands, 1.6 store reads and 23 packets at an adapter, and a command costs 140 µs there, against 40 on one machine. The profile is flat: FoundationDB's client 21%, packed reads 11%, system calls 10%, allocation and collection 13%.

**Why the slowest are slow:** a slower machine, and then waiting for it. Nearly every transaction needs every adapter. In one sample, an adapter whose loops were 85% busy on 1.9 cores served 10,000 commands a second with 16,000 queued. The other five were under 25% busy, and the cluster ran at 40% of the offered rate.

## What was tried

Each run offered 15,000 a second unless it says otherwise.

| Change | Run | Result |
|---|---|---|
| None (cce4d223) | 30 s | 14,488 a second, p99 3.4 s. The old overload control held 3 s of work at one adapter. |
| Overload control by queues | 16 minutes; an adapter destroyed in the 8th, and replaced 3.5 minutes later | Held for seven minutes, with a backlog of up to 12 s in one. Five adapters then served 12,800 to 15,000. With six again, one starved host held the rate at 7,500 to 12,000 for three minutes, and the backlog reached 90 s. No transaction failed. |
| Capacity from the loops' busy time, and a queue lifts the limit on balancing steps | 7 minutes; an adapter lost | **Worse:** five adapters served 11,300 to 13,700. A queue halved an adapter's share, which saturated the next, every 3 s. |
| The same capacity, steps limited as before, and a saturated adapter's queue counts a tenth (**kept**) | 4.5 minutes at 13,500 without garbage collection, because one load machine did not start | Five adapters drained the backlog of the loss in 65 s, at up to 18,000 a second. A starved adapter served a third of the others' commands. |
| Six loops in place of four | 13 minutes, with the next row's fault; then 3.5 minutes without it | 9,500 a second, and 1,360 transactions failed, waiting for locks. Without that fault, runnable threads waited for 23 cores against 13, a store read took 67 ms against 34, and the rate was no higher. **Reverted.** |
| Checkpoint rounds of 8 MiB once the log is long (**kept**) | The same runs | Before, one adapter's log stayed full, and 7,100 writes a second waited for it. Afterwards 1,100 did with six loops, and 0.1 with four. |
| FoundationDB's monitor of slow processes | 16 minutes | Five recoveries without a fault. It blamed the proxies on the quietest machine, and recruited the noisiest log. It is off. |
| **Final** | 9.5 minutes on the code of 9c7296f3; an adapter lost in the 4th for two minutes, and a storage machine destroyed in the 8th | 14,600 a second until the loss, with backlogs of up to 14 s, and **12,819 in all**. The backlog grew to 100 s, and **123 of 7.3 million transactions failed**; those logged waited 50 s for an account. The placement leader's host was starved. That is worse than the second row, and the hosts' noise does not exclude a regression. |

**CPU time is the wrong measure of capacity.** A starved adapter uses *less* CPU, so the balancer kept giving it a full share. The loops' elapsed time includes what was stolen. An idle adapter's capacity was also taken to be the mean of the busy ones', which was the starved one's alone.

**Checkpoints were bound by round trips.** A round wrote 1 MiB, about four regions, and lasted as long as the serial reads and commits of its slowest merge. An adapter with 800 regions of scattered updates checkpointed 9,200 keys a second. Overload control still does not see writes that wait for the log.

## Faults

One run at 10,000 a second, on the code of e849ee67. No transaction failed.

| Fault | Seconds until 90% of the rate | Afterwards |
|---|--:|---|
| Log frozen for 15 s | 4.4 | Dips to 60% for 30 s more, as there had been before the fault |
| Log killed | 1.4 | |
| Placement leader lost | 1.4 | |
| Adapter lost | 3.4 | The rate fell to half after its return 25 s later, until the run's end. Not traced. |

## Import

138 GB became 60 GB in the store and 229 GB on disk, in 1,279 s: 108 MB/s. The limit is about 360 s, for three copies through the one stateless machine at 500 MB/s.

| Phase, of five importers | Half done, s | Last done, s | What it waited for |
|---|--:|--:|---|
| 3,178 regions split and scattered | 27 | about 190 | The fifth importer's splits met the others' writes |
| All rows | 1,270 | 1,279 | See below |

- **The first 3.5 minutes ran at 35 to 50 MB/s stored.** An empty database is one shard. Its three storage processes fell 42 s behind, so FoundationDB could move only 0.1 GB at a time, and the logs spilled. The adapters' throttle does not see that lag.
- **Then 35 to 114 MB/s, with the machines mostly idle.** The importers' own gets made one adapter's bulk window shrink to one prewrite for each commit, and 88 of 160 workers queued there. The window now grows with the store's latency; that was not run here.
- **In the last minutes the importers mostly read** each other's chunks. They now skip a segment with one read.

## Wrong guesses

- "The redesigns' gain on one machine carries over." It came from large batches and warm caches. With 40 front ends nearly every command is a packet, and with 300 million rows nearly every row is cold.
- "A standing queue should move load at once." Under overload the queue wanders between adapters by itself, so one or two reports mislead.
- "The loops are the limit, so more loops help." The machine was the limit.
- "Quiet machines can be picked." One that had no steal time lost 44% fifteen minutes later.

## What stands in the way

1. **CPU for each cold command.** 30,000 a second needs about half of today's 140 µs.
2. **One slow machine slows all.** Regions leave a starved adapter only after 10 to 20 s, and the placement leader never leaves one: on such a host a timestamp took 61 ms, not 14.
3. **Slow commands cost more.** After 100 ms a command leaves its loop for a goroutine: 1,200 a second did in the quiet minute, and 19,000 to 28,000 with a backlog.
4. **More regions mean more commands.** `track` sent 2.3 batch gets after the import and about 5 an hour later, as new events spread over more regions. The last run had 3.5. Splits were not isolated as the cause.

## One machine, after these changes

Three alternating runs beside TiKV reached 12,000, 12,000 and 17,000 a second at a p99 of 50 ms against 10,000, and 0.54 of its CPU. The best run was the only one without steal time. [Before](after-the-redesigns.md), on another machine, the ratios were 1.2 and 0.60.
