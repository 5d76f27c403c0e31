# The import client left streams open when one peer was down

- **Found by** a run of the suite beside other load. In `TestReadersSeeWholeIngestsBesideKillsAndMoves`, no ingest succeeded for a minute after an adapter's restart.
- **Cause.** If `importclient.OpenWriter` could not reach a peer, `Close` returned that error and left the streams to the earlier peers open. The test retries every 10 ms with one context, so an outage of over 3.4 s took the connection's share of 342 streams, and every later write was refused. The failed run logged no error, so this is inferred from its timing and from the new test.
- **Wrong guess.** That placement had removed the restarted adapter's peer. Four minutes of repeated kills on many processes did not reproduce the failure.
- **Fix.** `Close` cancels the writer's streams.
- **Test.** `TestWritersWithAnUnreachablePeerLeaveNoStreamOpen`.
