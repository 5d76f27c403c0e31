# Three departures from what gRPC's clients expect

**Found by** two independent testers (models), with gRPC's C core and by reading gRPC-Go.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One cancelled call closed the whole connection. | The C core can send RST_STREAM for a stream whose headers it never sent. RFC 9113 allows a connection error, but gRPC's servers ignore the frame. | RST_STREAM and WINDOW_UPDATE of such a stream are ignored. | `TestFramesOfAStreamThatWasCancelledBeforeItsHeadersAreIgnored` |
| `BatchCommands` failed with a flow-control error. | With a relay, the SETTINGS acknowledgement waits for gRPC-Go, but the loop's streams used the raised window at once. | They get an increase when the last pending acknowledgement is written, and a decrease at once. | `TestLoopStreamUsesARaisedWindowOnlyAfterItsAcknowledgement` |
| Large replies beside a loop stream got 64 KiB for each round trip. | The answer to gRPC-Go's estimation PING waited for the next tick, to halve the packets of small messages. | It is also sent after 32 KiB of replies. | `TestWindowEstimationIsAnsweredAfterALargeReply` |

With grpcio 1.62.2, 345 of 7,745 calls failed beside cancelled ones, and now 0 of 9,749. With 1.86.1, 7 of 80 streams failed, and now 0 of 80. The third case was not timed again.

**Cost.** A client without a static window sends one more PING for each 32 KiB of replies.
