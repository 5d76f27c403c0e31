# A test read stalled streams one after another

- **Found by** CI's race stage. `TestStalledStreamsOfOneConnectionLeaveMemoryForOthers` timed out in 8 of 96 runs with the race detector.
- **Cause.** The test read its 30 streams in order. Waiting scans take freed memory in any order, so later streams could fill the connection's share while the test waited for an earlier one. A client reads all its streams at once.
- **Fix.** The test does so too, with the same assertions. It then passed 204 of 204 runs.
