# An adapter's hand-over timed out on a distant store (partly open)

- **Found by** an independent tester (a model). With 200 ms of store latency under load, SIGTERM ended in a failover after 10 s. Two causes reproduce that.
- **First cause.** A region's checkpoint wrote 256 KiB for each round trip, so a backlog of about 12 MB took all 10 s.
- **Fix.** A stopping adapter writes steps of 1 MiB, the most that the background checkpoints write. On FoundationDB, directly after 18 MB of writes, the process now hands over and exits in 7.2 s.
- **Cost.** Each of those steps occupies a storage server and the adapter's link four times as long.
- **Second cause, open.** All topology changes conflict on one sequence number. A retry takes at least three round trips, and a shutdown makes three changes, after the splits and moves that are already queued. In simulated time, a change every 300 ms starves it. On real processes with frequent splits and moves, the exit took up to 8.9 s. Changes that conflict only on their own regions were not tried. A backlog about four times as large as before also still times out.
- **Failed attempt.** A timeout of 25 s. In simulated time, with a backlog of 32 MB, the region closed, failed to drain and failed over anyway. The longest read took 19.8 s instead of 8.6 s.
- **Tests.** `TestShutdownOnADistantStoreHandsOverACheckpointBacklog`; expected to fail: `TestShutdownOnADistantStoreHandsOverBesideTopologyChanges`.
