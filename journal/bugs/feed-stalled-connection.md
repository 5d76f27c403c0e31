# One stalled client stopped all feeds

Found by an independent tester (a model).

**Symptom.** One connection opened 100 streams and stopped reading during their initial scans. Another client got `congested`, then `server_is_busy` 1,735 times, and none of 40 rows in 40 s.

**Cause.** Each stream had its own share, and a share that holds nothing gets a whole step of a scan, about 4 MB, while any byte is free. Nothing freed that memory while `Send` was blocked.

**Fix.** A share belongs to a connection, and the same rule divides it among that connection's streams. Scans leave an eighth of the buffer free. One without memory discards its step and waits, where it was congested before. Many stalled connections could still fill the buffer, so with less than a quarter free a refusal closes the connection that holds the most in streams that were blocked for 10 s.

Rejected: four scans for each connection, since one unread stream would then stop its connection's other scans; and a reservation before the step, whose size is not known until it has run.

**Cost.** A single stream gets 4/7 of the buffer instead of 2/3. The scans of one connection can wait for its own unread streams.

**Tests.** `TestStalledStreamsOfOneConnectionLeaveMemoryForOthers`, `TestStalledStreamLeavesMemoryForItsConnection` and `TestStalledConnectionsAreEvictedFromAFullBuffer`. In the tester's script the healthy client now gets all 40 rows without an error.
