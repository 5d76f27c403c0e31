# Journal

Each entry records one design decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code at the time of writing; [the manual](../README.md) describes the present. [bugs/](bugs/) has notes on single defects.

A new entry needs one line here, under its subject.

## Stored data

- [Record layout](record-layout.md): a head and a history, not one version space. A scan of 20 rows with 1,000 versions takes 1 round trip instead of 20.
- [Inline values](inline-value-threshold.md): inline up to 4,096 bytes. TiKV's 255 writes 29% fewer bytes but adds a third to the store reads.
- [History archive](history-archive.md): old versions are appended by generation and cleared by range. They were 115 of 295 random writes.
- [Format upgrade](format-upgrade.md): an explicit command raises the format, so a rolling upgrade can be undone until then.
- [Format 3](format-3.md): a release runs beside the previous one only, and migrates long keys to one form under load.
- [Store identity](store-identity.md): evidence from outside the data detects a copy or a rollback of the store.
- [Restores need proof](restore-needs-proof.md): `restore` and `promote-standby` tie the data to one completed run, in place of inference from FoundationDB's records.
- [Point-in-time restore](point-in-time-restore.md): a checksum for each file of a backup, and a flashback from the first version whose safe timestamp has passed the target.
- [A restore decodes the backup](restore-decodes-the-backup.md): the files' structure and placement's numbered lease renewals show damage that precedes the checksums.
- [Undetectable restores](restores-that-look-like-a-restart.md): why a rollback of all disks equals a restart.
- [SST codec](sst-codec.md): our own reader and writer of TiKV's backup and import files, because Pebble's crash TiKV. It drops the `gc_fence` that hides a restored row.
- [Import](import.md): one peer stages a file as sorted runs, and the owner attaches them behind a gate over their span. With the races and the speed beside TiKV.
- [Backup and restore](backup.md): a backup is one engine read; a download only checks its file, and the ingest joins and stages the rows once.
- [ChangeData](change-data.md): only `COMMITTED` rows, captured at publication; 3% of the adapters' CPU. With the races, and why the Java client is left to stall.
- [Packed rows](packed-rows.md): in a model, sorted runs of one-page blocks cost 0.58 times today's storage CPU, and beat blocks with deltas. With the build plan.
- [Writes of packed rows](packed-rows-writes.md): every change is new runs and one commit of manifests; what the plan lost, and the real gains.
- [Reads of packed rows](packed-rows-reads.md): one translation below the overlay, immutable runs, and manifests that are cached by store version.

## Write path

- [Serial waits](serial-waits.md): what a `bill` waits for on one machine, eight changes that were not kept, and what stands in the way.
- [Group commit](group-commit.md): commands share a store commit, and a marker for each slot settles an unknown result. A transaction took 5.4 commits before.
- [Commit log](commit-log.md): one log record for each group, an overlay and sorted checkpoints, in place of over 100 KB of page writes a transaction.
- [Engine split](engine-split.md): latches, the log and table reads are packages, and a write's caller drives its stages. Speed and allocations did not change.
- [Abandoned writes](abandoned-writes.md): a write finishes after its client has left. The Java client also needed a retry that reads nothing.
- [Rule structure](rule-structure.md): rules read a fixed snapshot and write at the end. They take 3% of an adapter's CPU.
- [Failed existence check](failed-existence-check.md): an optimistic async commit falls back to two phases, because no fix keeps TiKV's answers. It costs one timestamp and no command.
- [Divided commit](divided-commit.md): after a lost reply and a split, a refused part asks the primary key whether its transaction has committed.
- [Abandoned async commit](abandoned-async-commit.md): a check of secondary locks commits the primary key first, so that a rollback cannot race with a resolver.
- [Key filter](key-filter.md): Bloom filters spare inserts their read. Store reads fell from 2.1 to 0.7 a transaction.

## Locks

- [Pessimistic lock durability](pessimistic-lock-durability.md): durable by default. Locks in memory save 12% of the mutations.
- [Lock witnesses](lock-witnesses.md): two of three placement members can make a lock durable. A hot account went from 58 to 105 hand-overs a second.
- [Witness server](witness-server.md): an event loop saved nothing until a kernel thread ran the sync.
- [Delayed lock requests](delayed-lock-requests.md): a lock that was taken with a conflict protects nothing until its client shows that it knows it.
- [Lock waits](lock-waits.md): the releasing commit grants the lock to the next waiter, for 1 store commit instead of 2.
- [The cycle of a hot row](hot-row-cycle.md): about TiKV's rate on one machine, and 16 to 20 round trips against 10 between machines.
- [Hot account](hot-account-on-foundationdb.md): without witnesses, FoundationDB gave 30 hand-overs a second where 2,000 waiters need 40.
- [Lock expiry after an outage](lock-expiry-after-outage.md): rollbacks wait after an outage, so that live transactions keep their locks.
- [The expiry watermark](expiry-watermark.md): one timestamp that stops in an outage and never jumps replaces eight rules for that wait.
- [Delayed transactions](delayed-transactions.md): each adapter lists the transactions that it delays, whatever they wait for, and only those do not expire.

## Reads and queries

- [Leased reads](leased-reads.md): a lease proves ownership. Reading the fence instead multiplied p50 by 2.4 to 3.2 on FoundationDB.
- [Hidden pauses](hidden-pause-stale-read.md): a lease also ends at a timestamp, so a pause that the clock misses causes no stale read.
- [Reads at the maximum timestamp](reads-at-the-maximum-timestamp.md): one round trip to the placement members replaces two to the store. Its proof found a gap in the lease's bound.
- [Safe timestamp](safe-timestamp.md): stored reports, with a bound for each moved range. The value lags by 1 to 2 s.
- [Coprocessor execution](coprocessor-execution.md): a row at a time, at about 300 ns a row. Vectors could gain a fifth at best.
- [Coprocessor functions](coprocessor-functions.md): own regular expression, JSON and math packages, because the libraries' answers differ from TiKV's. 331 of 500 signatures were missing.
- [Wide rows](wide-rows.md): an excerpt of the short columns beside the chunks' reference. A filter fell from 14 times TiKV's time to 0.6. Then a cache of chunks, and one round trip for a cold row.
- [The first run of `bench/breadth`](breadth.md): reads take 0.69 times TiKV's time, and which cases are still slower.
- [The result cache](coprocessor-cache.md): a data version that the latch table draws at random, so that no write path can forget it.
- [Index lookup push-down](index-lookup.md): every index row goes back to the client, which is TiKV's own answer for rows on another store.
- [Decimals](coprocessor-decimal.md): a 128-bit coefficient, with `math/big` above 38 digits.
- [Collations](collations.md): 136 KB of generated tables, compared with TiKV's for all 1,112,064 code points.

## Adapter CPU

- [Adapter CPU](adapter-cpu.md): heap headroom, a yield before each send and spaced commits were kept; huge pages and profile-guided optimization were not.
- [Loop transport](loop-transport.md): serving `BatchCommands` on epoll loops saves 45% of an adapter's CPU at a fixed rate; further loops only at saturation.
- [Inline execution](inline-execution.md): commands run on the stream's goroutine until they must wait. It saved 6%; the guess was 25%. [The command scheduler](command-scheduler.md) has replaced it.
- [Asynchronous store calls](asynchronous-store-calls.md): calls without goroutines halve the cost of FoundationDB's client, and commits at the same times on all adapters save a third of its logs' and proxies' CPU.
- [The command path as event loops](command-path-event-loops.md): one paced loop takes a third of gRPC-Go's CPU with the same engine; the build plan.
- [Commands as coroutines on an event loop](command-scheduler.md): a suspended command keeps its stack, and no rule runs twice; huge pages, a flat cache and pools take 19% off the loop.
- [Command latency](command-latency.md): batched history reads. A rollback of 256 keys went from 256 store reads to 1.

## Overload and memory

- [Overload](overload.md): new transactions wait for admission. Failures at twice the capacity fell from hundreds to 0.
- [Overload control that measures queues](overload-queues.md): it replaces the latency target and its probes.
- [Counting lock holders against the overload limit](overload-lock-holders.md): in overload a prewrite takes at most half as long, and fewer lock waits time out. The rate did not rise.
- [Memory accounts](memory-accounts.md): the separate budgets share the heap limit, and keep a minimum each.
- [Overload on a slower store](overload-slow-store.md): the latency target rises when less load does not help. The dip fell from up to 11 s to 4 s.
- [Bulk work](bulk-work.md): a window on the cost of running bulk commands replaced a limit of 32 MiB/s.
- [The bulk window on a distant store](bulk-window-and-latency.md): it grows with the fastest recent commit.
- [A bulk load shrank its own window](bulk-load-window.md): its row batches counted as a busy foreground.
- [Dropping tables](dropping-tables.md): three serial commits of four remain.
- [Locks that reach the store](stored-locks.md): a lock storm stalled the foreground through the checkpointer's share of the store's throttle.
- [Locks in runs](packed-locks.md): a million expired locks take 7 to 16 s in place of 22 to 30, and no longer stall other transactions.
- [Range clears of locks](lock-range-clears.md): with sentinels, a large transaction starts the store's throttle.
- [Memory limits](memory-limits.md): a request's announced length is reserved below gRPC, and a reply is charged until it is sent.
- [Shared budgets](shared-budgets.md): a client may hold twice what is free, so n greedy connections leave 1/(2n+1).

## Placement and failover

- [Timestamps](placement-timestamps.md): the lease and the bound are one record. Clients wait 1.52 s after the leader is killed.
- [Timestamp confirmation](read-version-for-each-timestamp.md): the other members confirm the leader, in place of a store read version for each timestamp.
- [Confirmation rounds](confirmation-rounds.md): the same proof with 6 context switches for 19. Asking one member would be cheaper, but would need a majority for elections.
- [Topology log](topology-log.md): one ordered log, mirrored by every node, at 30 MB for 100,000 regions.
- [Failure detection](failure-detection.md): a lease of 1.2 s. Silence does not count while all adapters are silent.
- [Cuts from clients](roles-that-only-clients-cannot-reach.md): leaders that no node reaches resign; a cut from SQL clients alone is undecidable.
- [FoundationDB's recovery knobs](foundationdb-recovery-knobs.md): a frozen log costs 4 s once closures are counted over 5 s; a recovery's broadcast waited for the failed process; the slow-process monitor fires without a fault.
- [Load after a failover](failover-load.md): regions go to all survivors, a queue lowers an adapter's share, and the log is read while the lease runs out.
- [An unreachable adapter](unreachable-adapter.md): followers relay repeated retries, and a watchdog kills a frozen adapter.
- [Region balancing](region-balancing.md): split only to divide load. One region spreads over 3 adapters in about 3 s.
- [100,000 regions](many-regions.md): moves are paced by redirects, since the 12.4 s dip came from an adapter's return.
- [Splitting and scattering many regions](many-splits.md): fewer reads of the topology, and shared changes.
- [etcd disks](placement-etcd-disks.md): a member never resumes its Raft identity, so an old disk cannot vote.

## FoundationDB

- [Back end](foundationdb-back-end.md): back-pressure from queue sizes and a 4 MiB window of unreadable bytes.
- [Client](foundationdb-client.md): one network thread until it saturates saved 24% of the client's CPU; direct C calls only 5% more.
- [Configuration](foundationdb-configuration.md): Redwood with 4 KiB pages, which wrote 133 MB/s instead of 230.
- [Degraded states](foundationdb-degraded-states.md): log queue thresholds lie above the spill threshold of 1.5 GB, so a lost storage server does not stop bulk work.
- [Monitoring](foundationdb-monitoring.md): placement exports FoundationDB's status. With a full disk that takes 26 s, so the first version's disk alerts cleared.
- [Release 8.0.1](foundationdb-8.md): the data path passed unchanged, but the output of `fdbrestore` and the backup status had changed.

## The stand-in store

- [Commit path](log-commit-path.md): overwriting prepared segments nearly halves a sync, from about 810 to 450 µs.
- [Log bandwidth](log-bandwidth.md): large blocks are staged on storage nodes, for 113 MB/s instead of 48.
- [Log recovery](log-recovery.md): a restarted node asks both peers before it votes.
- [A returning log node](log-node-return.md): storage nodes keep a working stream, which ended stalls of 150 to 470 ms.
- [Storage engine](storage-engine.md): a pointer-free version window over Pebble, with blob files from 512 B.
- [Cache misses](storage-cache-misses.md): overlapping the misses of expiry took it from 2.2 to 1.2 s of a profile.
- [Read batching](read-batching.md): frequent reads wait 0.4 ms to share a write, which saves 0.06 ms a transaction.
- [Shard balancing](shard-balancing.md): a move must lower the imbalance of bytes and load, and never targets a lagging node.
- [Disk space](disk-space.md): a reserve of at most 8 GiB, and a commit rate that falls with the free space.

## Operations

- [Migration](migration.md): follow changed keys, not transactions, and compare in full at the cut-over.
- [Migration at scale](migration-at-scale.md): a copy by ingest that machines share, fenced by region splits; one checksum for each long row; a cut-over that compares afterwards.
- [Diagnosis](diagnosis.md): the slow-request log times only waits, so a fast command reads no further clock. With hot regions and releases.
- [A trial of the manual](trial-of-the-manual.md): restore, diagnosis, monitoring and migration by a reader who wrote none of them. `backup follow` accepted a wrong directory.
- [Stored data check](stored-data-check.md): one merged pass over all tables, for 2.4 s instead of 14.9 s.
- [Certificate rotation](certificate-rotation.md): PD's client does its handshake in the dialer, and the embedded etcd restarts.

## Verification

- [Unlanded work](unlanded-work.md): the refused submissions were kept, which needed format 4. With the changes that make CI independent of the machine.
- [Remaining wrong answers](remaining-wrong-answers.md): each case without a server-side fix, with the entry that shows why.
- [TiKV as the reference](tikv-reference.md): real TiKV runs behind a PD double. Small thread pools cut its CPU from 3.2 to about 2.3 ms a transaction.
- [Replay on TiKV](tikv-replay.md): replaying the model on TiKV found the misreadings that model and adapter shared.
- [Remaining differences](remaining-differences-from-tikv.md): which differences from TiKV were removed, and the reason for each other one.
- [Trace replay](trace-replay.md): traces are shifted to the present, and the generator is judged by 1,091 mutants of the model.
- [Simulation](simulation.md): whole adapters and client-go in virtual time. 7 of 200 seeds met a deadlock that 1.1 million real transactions had missed.
- [Checks with delayed requests](delayed-request-checks.md): why a million checked transactions missed two lost writes. The simulation now finds them in 14 and 6 of 400 seeds.
- [Checking the change feed](change-feed-check.md): one subscriber beside the recorded histories; 101 faults on FoundationDB in stored format 3 without a violation.
- [The independent check](independent-check.md): histories on FoundationDB with pauses hidden from every clock, which the history checker alone could not judge; the scripts of earlier bugs; trials of `restore` and `migrate`.
- [Fault testing](fault-testing.md): rounds of five fresh keys are checked every second; with the results of all runs.
- [Hot account test](hot-account-review.md): a limit scaled to the store's speed was rejected as weaker than 50 s.
- [Fuzzing](fuzzing.md): a target for each decoder, and three against a running node.
- [Load generator](load-generator.md): a row's payload is a function of the row, so checking it takes under 1% of the generator's CPU.

## Measurements

- [The figures of release 0.5.0](final-figures.md): 1.4 times TiKV's rate on 0.48 times its CPU, with every run and every miss.
- [Format 4 on a shared host](figures-on-a-shared-host.md): TiKV's rate on three quarters of its CPU, and 5 to 12% below release 0.5.0.
- [After the redesigns](after-the-redesigns.md): 1.2 times TiKV's rate on 0.6 times its CPU. The latency of a durable step is the next limit.
- [Where the time goes](where-the-time-goes.md): a `bill` could take 4.4 ms and took 26 to 46, of which 39 to 49% were its locks.
- [Write latency](write-latency.md): witnesses for every lock shorten it. Near the limit, no other setting pays for its CPU time.
- [Alternating with TiKV](alternating-with-tikv.md): only the measured engine runs, and all engines get the same low rate.
- [Baseline](baseline.md): one store transaction for each command held about 4,200 transactions a second, against 14,300.
- [Speed steps](speed-steps.md): without any one of four steps the rate is 29 to 38% lower, and without all 58%.
- [Core pinning](core-pinning.md): pinning took p99 from 168 to 37 ms at 18,000 a second.
- [The stand-in's rate](stand-in-rate.md): the commit log lowered its closed-loop rate from 24,300 to 21,000 a second.
- [Cost of the fixes](cost-of-the-fixes.md): the checks for hidden pauses raised `freight`'s median from 5.2 to 7.8 ms.
- [Throughput on FoundationDB](foundationdb-throughput.md): 3,000 a second for ten minutes, before the commit log.
- [Peak on FoundationDB](peak-on-foundationdb.md): the steps towards 15,000 a second on 300 million rows.
- [300 million rows after the redesigns](full-size-after-the-redesigns.md): where the time goes on separate machines, and what the full size showed.
- [300 million rows with more adapter cores](last-run-at-full-size.md): the customer's peak for 30 minutes, machine losses, and an import into an empty database.
- [Where the time goes at full size](next-run-at-full-size.md): the parts of a transaction on 300 million rows, starved machines, and power losses.
- [Separate machines](separate-machines.md): how to divide up to 128 cores on the stand-in.
- [Figures from separate machines](separate-machines-stand-in.md): 30,000 a second on 64 cores, on the stand-in.
- [Performance of 4bdd5e7](earlier-performance.md): 20,000 a second on one machine, on the stand-in.
- [Earlier measurements](earlier-measurements.md): regions, faults and timestamps before the commit log.
