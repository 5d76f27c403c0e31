# Concurrent unary calls deadlocked their connection

**Found by** an independent tester (a model), with default settings: 4,000 sessions of a starting client-go got no timestamp for up to 22 s. The Java and Rust clients stopped too.

**Cause.** A cycle through the relay to gRPC-Go. The relay took no frame from the pipe while a DATA frame waited for the client's window. gRPC-Go had a window of 1 GiB, so its writer blocked in the pipe, and after 100 queued control frames so did its reader. The pipe's requests filled, the socket was no longer read, and the client's WINDOW_UPDATE stayed in it.

**Fix.** The relay always empties the pipe. gRPC-Go gets a connection window of 1 MiB, which bounds what waits, so its writer waits in its own flow control, where it still handles control frames. Stream window updates and PINGs, which serve the requests' direction, pass the queue. The queue has a last bound of 16 MiB, for a client that grants no window and keeps cancelling calls.

**Rejected.** Passing the client's own connection window to gRPC-Go needs no queue. But the loop's streams share that window, and a client renews it only after a part was used, so credit that gRPC-Go held unused could starve them for good.

**Cost.** One more copy of relayed replies, and up to 1 MiB more for each connection with a slow reader. Not timed.

**Scripts** on FoundationDB, one run each on a loaded machine: the longest gap between successes fell from 20.0 to 0.12 s on an adapter and from 12.9 to 0.28 s between adapters, and the slowest timestamp from 10.4 to 0.22 s.

**Tests.** `TestCallsArriveWhileRepliesWaitForTheConnectionWindow` and `TestRandomWindowsCancellationsAndSlowReadersMatchGRPCGo` hung before the fix; the second runs the same calls on gRPC-Go's own server. `TestServersWholeWindowFitsBesideAnEmptyClientWindow` checks the rule without goroutines.
