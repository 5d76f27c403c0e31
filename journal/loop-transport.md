# A gRPC stream server on event loops

`internal/base/transport/loopgrpc` serves chosen bidirectional streams (`BatchCommands`, `Tso`) on epoll loops, and relays the other streams of the same connections to an unchanged gRPC-Go server. Adapters serve `BatchCommands` with it: see [In the adapter](#in-the-adapter). The sections before that measured the package alone.

## Problem

An event loop must read a socket, run commands and write the replies on one goroutine. gRPC-Go has a reader, a handler and a writer goroutine for each message. Earlier hand-written servers had no TLS, back-pressure or other methods, so their gain was not known to survive them. Clients send unary calls on the connections of the hot streams, so a split by port or by connection is impossible.

## Decision

- **Use the package for the adapter's loops.** A message costs 2.3 to 3.5 times less CPU than on gRPC-Go with 4 threads, with and without TLS. A unary call through the relay costs no more CPU than before, and about 0.1 to 0.2 ms more at the median under load.
- **Do not move placement's `Tso` by itself.** On the real leader it saves 8% with 2 front ends and 29% with 40, and raises the median latency by 13% and 38%. The confirmation round is the cost. Move the stream together with the round's sockets, or after the round has become cheap.

## Roofline

An echo of 200 bytes takes 0.2 to 0.3 µs in the state machine and no allocation. TLS makes that 0.9 to 1.3 µs and two allocations of 24 bytes inside `crypto/tls` (`BenchmarkMessage`). The socket needs one `read` and one `write` (a test counts them), plus the polls. Yet the process spends 33 µs a message at 18,000 a second. So about 99% is system calls and waking a virtual CPU. Only fewer wake-ups can lower it, and no faster parser.

## Measurements

`experiments/tsobench/compare.sh`, on commit 0b9d330 with `placement-tso.patch`. Each front end is a process with PD's Go client at its defaults. 760 sessions with exponential think times ask for 20,000 timestamps a second, and check their order. Three alternating runs of 2 s on an idle virtual machine with 32 AMD EPYC cores. In the first run of the first two tables its host was busy.

### The transport alone

`compare.sh counter`: the server only counts. `GOMAXPROCS=4`, one loop. Server CPU in µs a message. Two front ends send 5,700 to 8,400 messages a second, and 40 about 18,000.

| | gRPC-Go | Loop | Loop with a blocking `epoll_wait` |
|---|---|---|---|
| 2 front ends | 179, 176, 170 | 56, 51, 54 | 54, 51, 56 |
| 2, TLS | 199, 185, 193 | 60, 57, 62 | 63, 58, 60 |
| 40 | 130, 118, 119 | 52, 48, 48 | 50, 48, 49 |
| 40, TLS | 135, 130, 130 | 58, 55, 53 | 57, 52, 52 |
| 40, client with a static window | 97, 100, 99 | 33, 34, 34 | 32, 33, 34 |
| 40, 32 threads | 244, 250, 260 | 49, 49, 49 | |
| Unary `GetMinTS`, 2 front ends (relayed by the loop) | 105, 100, 103 | 98, 97, 95 | 92, 94, 95 |

| Latency, µs | gRPC-Go, p50 | Loop, p50 | gRPC-Go, p99 | Loop, p99 |
|---|---|---|---|---|
| 2 front ends | 476, 473, 455 | 363, 322, 353 | 949, 999, 884 | 808, 703, 775 |
| 2, TLS | 540, 496, 515 | 378, 351, 403 | 1,124, 990, 1,242 | 779, 753, 973 |
| 40 | 574, 430, 437 | 790, 407, 427 | 3,118, 1,302, 1,269 | 6,654, 1,464, 1,476 |
| 40, TLS | 676, 489, 483 | 865, 603, 578 | 3,948, 1,527, 1,405 | 7,216, 2,187, 1,963 |
| Unary | 533, 468, 483 | 619, 655, 562 | 2,647, 1,946, 1,947 | 2,439, 2,398, 2,205 |

- TLS adds about 6 µs a message on the loop, and 5 to 24 on gRPC-Go.
- With 40 front ends one loop is about 90% busy, so its p99 is worse than that of four threads.
- PD's client leaves gRPC-Go's window estimation on, which sends a PING and a WINDOW_UPDATE after a reply. That is 15 µs of the 48, and each of the two frames allocates once in the framer. client-go's `BatchCommands` connections set a window size.

### Placement's leader

`compare.sh placement`: `kvbridge cluster` on the stand-in, with three members of 2 threads each. The patch answers all waiting requests with one allocation, which a worker goroutine runs. The figures are the whole leader process.

| | Server | Messages a second | CPU, µs a message | Cores | p50, µs | p99, µs |
|---|---|---|---|---|---|---|
| 2 front ends | gRPC-Go | 3,006, 3,074, 3,124 | 366, 359, 358 | 1.10, 1.10, 1.12 | 1,042, 1,016, 1,010 | 1,883, 2,223, 1,832 |
| | Loop | 2,797, 2,800, 2,808 | 359, 368, 364 | 1.00, 1.03, 1.02 | 1,147, 1,162, 1,147 | 2,093, 2,063, 2,107 |
| | Blocking | 2,512, 2,425, 2,498 | 306, 337, 312 | 0.77, 0.82, 0.78 | 1,299, 1,319, 1,302 | 2,429, 2,536, 2,443 |
| 2, TLS | gRPC-Go | 2,932, 2,848, 2,826 | 378, 399, 398 | 1.11, 1.14, 1.12 | 1,067, 1,093, 1,110 | 2,030, 2,179, 2,294 |
| | Loop | 2,636, 2,516, 2,846 | 388, 407, 362 | 1.02, 1.02, 1.03 | 1,225, 1,268, 1,133 | 2,171, 2,507, 2,099 |
| | Blocking | 2,354, 2,159, 2,365 | 359, 442, 403 | 0.85, 0.96, 0.95 | 1,372, 1,485, 1,371 | 2,720, 2,875, 2,948 |
| 40 | gRPC-Go | 16,634, 16,711, 16,178 | 114, 113, 117 | 1.89, 1.89, 1.89 | 1,292, 1,248, 1,396 | 3,786, 3,401, 5,318 |
| | Loop | 15,348, 15,567, 15,412 | 85, 85, 89 | 1.31, 1.33, 1.37 | 1,834, 1,782, 1,826 | 4,559, 4,386, 4,640 |
| | Blocking | 15,366, 15,682, 15,558 | 81, 79, 81 | 1.25, 1.24, 1.26 | 1,815, 1,692, 1,751 | 4,605, 4,196, 4,253 |
| 40, TLS | gRPC-Go | 16,168, 16,022, 16,078 | 119, 120, 121 | 1.92, 1.93, 1.94 | 1,448, 1,541, 1,541 | 4,686, 4,669, 4,523 |
| | Loop | 14,361, 14,706, 14,430 | 95, 93, 95 | 1.37, 1.37, 1.37 | 2,369, 2,166, 2,308 | 5,475, 4,784, 5,149 |
| | Blocking | 14,838, 14,584, 15,040 | 86, 88, 85 | 1.27, 1.28, 1.28 | 2,132, 2,203, 1,974 | 5,581, 5,200, 5,071 |

To price the hand-off to the worker, a third variant ran the round inside `OnBatchEnd`. It blocks the loop, so it is a measurement and no design. This was on another idle machine (32 Xeon cores), in plain text.

| CPU, µs a message; p50, µs | gRPC-Go | Loop and worker | Round on the loop |
|---|---|---|---|
| 2 front ends | 227, 251, 262; 516, 586, 607 | 275, 262, 290; 756, 709, 783 | 243, 231, 237; 731, 693, 713 |
| 40 | 103, 104, 103; 564, 600, 646 | 83, 83, 86; 1,034, 996, 1,085 | 78, 76, 78; 1,077, 1,007, 1,061 |

So the hand-off is about a tenth of the CPU and little of the latency. With 2 front ends the transport is about 54 µs of a message's 364. The rest is, by subtraction, the round: two writes, two reads that each park a goroutine, a hedge timer and two contexts. It was not profiled. The higher latency is not explained either. One candidate is that the loop reads and writes the clients' sockets one after another between two rounds, where gRPC-Go overlaps them with the round on the second thread.

### How the loop waits

The first version (7ba7fc4) blocked in `epoll_wait`. The present one registers its epoll descriptor with Go's poller and parks there. Serial calls with client and server in one process (`BenchmarkEcho`, `GOMAXPROCS=4`, idle Xeon machine), µs a call:

| | gRPC-Go alone | Parked | Blocking |
|---|---|---|---|
| Unary, 200 bytes | 194, 219, 166, 205 | 209, 191 | 332, 376 |
| Unary, 4 MiB each way | 9,188, 7,116, 10,785, 9,032 | 14,090, 12,835 | 14,154, 13,641 |
| Stream message, 200 bytes | 60, 58, 55, 73 | 44, 47 | 110, 113 |
| Stream message, 4 MiB each way | 8,239, 7,707, 7,886, 7,067 | 6,846, 5,809 | 7,904, 6,923 |

That series has only two runs. Three alternating runs on a busy machine agree: a small unary call took 209, 197 and 163 parked, and 316, 348 and 342 blocking.

The likely cause is that a goroutine that the loop wakes is queued on the loop's own processor, and runs at once only if the loop parks. Blocking uses less CPU on the leader, though: 5 to 8% with 40 front ends and up to a quarter with 2. A likely cause is that each packet also wakes a thread in Go's poller while the loop runs. [The gate](#the-gate) now avoids that.

## Design

### Other streams on the same connection

| Option | Verdict |
|---|---|
| `grpc.Server.ServeHTTP` | Not built. We would write a `ResponseWriter` with flow control for each stream, and that transport bypasses the credentials hook and the tap handle, which hold the receive budget and the stream limits. |
| A gRPC client that proxies each call | Not built. It buffers whole messages twice, and loses the peer and the per-connection shares. |
| gRPC-Go owns the connection and the loop removes its frames | Rejected. gRPC-Go would count the window estimator's PINGs as abuse, since it sees no replies, and its graceful stop would close the loop's streams. |
| **Relay frames to one in-memory connection for each client connection** | Chosen. `Server` is a `net.Listener`, so the adapter and placement ran behind it unchanged, with `cmux`, HTTP/1 and all present limits. |

Four rules make the relay short:

1. Stream IDs are unchanged. gRPC-Go allows gaps.
2. Stream windows are end to end, so a slow stream waits in gRPC-Go or in the client, and the pipe holds about 256 KiB each way. gRPC-Go acknowledges the client's SETTINGS, which orders the acknowledgement after the data of the old window.
3. Request headers are decoded and encoded again. Responses use no dynamic HPACK table (size 0 on both hops), so gRPC-Go's header blocks pass unchanged between ours.
4. The loop takes only plain requests. A timeout, compression, a malformed header, a ninth stream or a refusal by the service (forwarding metadata) sends the stream to gRPC-Go. So **gRPC-Go's `BatchCommands` and `Tso` handlers must stay**, as thin callers of the loops.

### TLS

The handshake and the preface run on a goroutine, with the configuration of `Security.ServerTLS`, so rotation and the name check are the existing code. Afterwards the connection below `tls.Conn` becomes two buffers. An empty read returns a temporary `net.Error`, after which `crypto/tls` keeps the partial record. A write always succeeds, because `crypto/tls` cannot resume one. Each read is decrypted completely, so no plaintext waits for an event, also not the records that the handshake read ahead.

### Bounds

| What | Bound | At the bound |
|---|---|---|
| Undelivered requests of a stream | 1 MiB | No more window |
| Incomplete messages, streams of a server | Shared with gRPC-Go | As there |
| Unsent replies of a stream | 32 MiB, plus what the handler has in progress | No request is delivered |
| Unwritten output | 256 KiB; 1 MiB with control frames | No more DATA; the socket is not read |
| Header list; its frames | 64 KiB (gRPC-Go: 16 MiB); 128 KiB | RST_STREAM; GOAWAY |
| Streams of a connection | 8 on the loop, 8,192 in all | gRPC-Go; REFUSED_STREAM |
| Silence | 10 s, 20 s | PING, close |

Any protocol violation closes the connection. PINGs are bounded by the output limit and need no strike count.

### Why no event-loop library

Read, not measured. The epoll part is about 420 lines here.

| Library | Reason |
|---|---|
| gnet 2.9.7 | No TLS. Its handler has no event for the end of an iteration, and no call stops the reading of one connection. |
| netpoll 0.7.5 | It runs each request handler on a pooled goroutine, which is the hand-off that the loop removes. |
| nbio 1.6.8 | No event for the end of an iteration. Its TLS comes from the author's own module and not from `crypto/tls`. |

## Tests

- Seeded properties cut the bytes anywhere, with random frames, padding, windows and pauses, on both paths. `FuzzSession` ran 354,000 inputs in 4 minutes without a failure; its gRPC-Go side is scripted.
- Of 26 bugs that were injected, the first tests missed 10. Nine got a test, and one showed a redundant line. The tick schedules every connection, so a lost wake-up looks like a delay of 1 s: a test for one must repeat the step until the timeout would show it.
- Unchanged clients ran against a real cluster whose loops pass the hot streams on to the nodes' handlers (a test of commit 2ffdb44):

| Client | Plain | TLS | Served by the loop |
|---|---|---|---|
| gRPC-Go, client-go | Passed | Passed | `BatchCommands`, `Tso` |
| Rust `tikv-client` 0.4.0 (tonic 0.10): timestamps, a commit of 3 MB, a scan | Passed | Passed | `Tso`; the rest is unary |
| Rust `tikv-client` 0.3.0 | Passed | Failed: its source dials `http://` even with certificates | `Tso` |
| Java 3.3.5: a commit of 50 MB, scans, raw calls | Passed, except a put with a TTL, which kvbridge refuses | Not run | Not shown: the count does not separate it from the adapters' own `Tso` |

## Wrong guesses

- That the transport was most of placement's cost. It is about 15% with 2 front ends once it is on the loop.
- That the relay's two extra hand-offs would cost CPU. The loop writes many replies at once, which pays for them. They cost latency, and 20 to 55% more time for a call of 4 MiB each way.
- That a blocking `epoll_wait` is the fastest way to wait.
- That it is enough to stop reading while the output is full. A client that reads slowly would then add one read to the buffered input for each few bytes that it takes. The socket is read only when no complete frame is buffered.

## In the adapter

`server/batch.go` holds a stream's state without a mutex. It has two transports: a `loopgrpc.Stream`, and gRPC-Go's stream behind a goroutine for each blocking call. The second serves compression, timeouts, other systems and the simulation.

**Decision.** One gated, paced loop, and further ones only while it is saturated.

Figures are for `freight` with three adapters of 5 threads, 200,000 or 300,000 rows, and three runs of 2 to 4 s. CPU is the adapters' µs a transaction. `f40` is 40 front ends, `r5000` an open loop, and a closed loop has about 770 sessions. Unless stated, the store is the stand-in, on an otherwise idle virtual machine with 32 AMD EPYC cores. Runs this short vary by about 8%.

### The transport by itself

Commit 7481bad against its parent, alternately. Both run commands [on the scheduler's loop](command-scheduler.md), and there is one loop.

| | gRPC-Go: CPU | Thousands a second | Loop: CPU | Thousands a second |
|---|---|---|---|---|
| `f2+r5000` | 981, 983, 947 | | 559, 533, 545 | |
| `f40+r5000` | 1,132, 1,096, 1,088 | | 613, 597, 546 | |
| `f2` | 521, 506, 497 | 12.2, 14.0, 14.3 | 368, 365, 353 | 11.5, 11.4, 11.8 |
| `f40` | 725, 677, 705 | 11.1, 11.9, 11.6 | 539, 492, 459 | 7.4, 8.1, 8.5 |

So it saves 45% at a fixed rate, where the median rose by about 1 ms. It also lowered the peak by up to a third, because one thread then did what five had shared.

### Further loops

Every 100 ms the first loop compares the loops' utilizations. Above 90% a loop passes connections to one below 70%, or half of them to an unused loop. Two loops merge when the total would keep the remaining ones below 70%. A connection moves between two iterations with its TLS and HTTP/2 state. Its running commands finish on their old loop and post their responses.

| | One loop | As needed | Always four |
|---|---|---|---|
| `f2+r5000`: CPU | | 607, 530, 558 | 952, 835, 888 |
| `f2+r5000`: p50, ms | | 21.7, 14.4, 15.0 | 15.8, 12.4, 12.8 |
| `f40+r5000`: CPU | | 761, 653, 600 | 968, 935, 924 (two: 811, 765, 753) |
| `f2`: thousands a second | 11.2, 12.0, 11.8 | 17.5, 20.1, 20.0 | 18.3, 11.7, 20.7 |
| `f2`: CPU | 316, 292, 307 | 414, 368, 383 | 424, 494, 391 |
| `f40`: thousands a second | 7.5, 7.2, 8.6 | 13.8, 8.3, 15.4 | 14.4, 9.6, 14.7 |
| `f40`: CPU | 484, 473, 407 | 525, 601, 471 | 520, 620, 509 |

The closed loops ran in random order on a later commit, and the host was busy during their second run. Loops as needed reach the peak of four, and take a third less CPU below it. Four loops answer about 2 ms sooner there. Other thresholds, and more than four loops, were not tried.

### Pacing

The prototype paced from the command rate alone. That would pace a fast serial client in every other window, and slow eight threads of cached reads to one reply each in 500 µs. So the interval is a quarter of the mean latency, at most 500 µs, and applies only if three commands share it. By Little's law that needs 12 commands in progress. A paced sleep also ends at the deadline of a group commit.

| CPU; p50, ms | Paced | Not paced |
|---|---|---|
| `f2+r5000` | 607, 530, 558; 21.7, 14.4, 15.0 | 609, 560, 582; 19.3, 13.9, 14.5 |
| `f40+r5000` | 761, 653, 600; 18.0, 16.9, 16.9 | 820, 679, 658; 15.5, 16.7, 16.3 |
| FoundationDB, `f2+r9000` | 352, 426, 403; 17.5, 27.2, 21.5 | 374, 486, 431; 19.1, 35.5, 21.4 |
| FoundationDB, `f40+r6000` | 496, 481, 485; 17.8, 18.6, 19.7 | 475, 496, 511; 16.8, 18.1, 17.7 |

FoundationDB ran with the `tuned` layout on another 32-core machine, with other work paused. Pacing saves about 5%, for about 1 ms of p50. An earlier series of 1 s samples on FoundationDB showed no gain. On the stand-in p99 was 3 to 12 ms higher with 40 front ends; on FoundationDB it showed no trend. A limit of 250 µs gained about 3% and one of 1 ms no more than 500 µs.

### The gate

Go's poller watches a second epoll instance, which reports the first only while the loop waits for a socket. Without pacing, `f40+r5000` took 820, 679 and 658 µs with the gate, and 846, 705 and 706 with the gate always open: 4%.

`EPOLLONESHOT` disarms only in an `epoll_wait` on the gate, and not after a timer, so the loop disarms with `epoll_ctl`. The first version lost wake-ups: the kernel announces a descriptor that is ready at `EPOLL_CTL_MOD` only if it is not on the ready list, and an entry that nobody takes stays there. The loop now polls once more after arming.

### Long messages and slow clients

A goroutine allocates a request above 1 MiB, and decodes or encodes anything above 128 KiB. A long reply is queued without a copy. Serial gets of an absent key on one connection, in ms, while another connection repeats the load:

| Other connection | Loop: p99 | Maximum | gRPC-Go: p99 | Maximum |
|---|---|---|---|---|
| Idle | 0.46, 0.44, 0.49 | 5.0, 2.4, 3.6 | 0.58, 0.59, 0.56 | 3.7, 3.0, 2.8 |
| Requests of 64 MiB | 1.3, 1.7, 1.4 | 6.7, 4.1, 4.0 | 1.2, 1.6, 1.4 | 4.2, 12.0, 10.8 |
| Replies of 64 MiB | 1.2, 1.4, 1.2 | 3.8, 4.7, 3.3 | 1.3, 1.5, 1.2 | 3.7, 4.2, 10.3 |
| 20,000 gets in a message | 1.4, 2.5, 1.6 | 19.6, 6.3, 4.0 | 3.0, 3.1, 3.1 | 6.8, 4.6, 4.4 |
| Unread replies of 64 MiB | 0.52, 0.50, 0.53 | 2.2, 4.2, 4.9 | 0.75, 0.64, 0.78 | 13.7, 9.4, 21.1 |

This was in plain text. The idle median was 0.19 ms on the loop and 0.29 ms on gRPC-Go. One run on an overloaded machine had a maximum of 221 ms under the long requests, which was not explained.

### Limits

The package's own receive budget was deleted. Both kinds of stream now use one `transport.Connection` and one `transport.ServerLimits`, so each limit and its metric has one implementation. A stream that waits for the budget stops its whole connection, as in gRPC-Go: withholding only its window would leave 1 MiB of each stream outside the budget.

| Mechanism | Result |
|---|---|
| Intake throttle | Deleted. A stream may have 128 commands or 256 KiB that have not started, and a loop with a backlog passes through Go's run queue in each iteration. [The overload that it was built for](failure-detection.md) was not repeated. |
| Delay before a command starts | Measured from the previous poll, or from the message before a pause, until the command runs. |
| Charges of replies | On the loop they end when the last byte is framed, without a GC cleanup. gRPC-Go's replies keep theirs, because it frees neither the buffers of a closed connection nor those that it queues after a stream's end. |
| `frames.go`, `resets.go` | Kept. They guard the relayed streams, and servers without a loop. |
| gRPC-Go's window estimation | Its PING is answered at the next tick on a connection with a loop stream, so the client sends one a second. Not measured by itself. |

The relay is still one queue: while the client's connection window is empty, relayed trailers wait behind relayed data.

### What is left in the transport

Shares of the adapters' CPU profile on FoundationDB at 6,000 a second, on a busy machine:

| | `f2` | `f40` |
|---|--:|--:|
| `write` | 2.7% | 8.8% |
| `read` | 1.3% | 3.8% |
| Decoding | 3.5% | 4.1% |
| Encoding | 1.3% | 2.4% |
| All allocation, in every package | 7.8% | 7.4% |
| The collector's marking | 1.2% | 1.5% |

- Calls and their execution details were 8% of the allocated bytes, and are now pooled. That was too small to time. Decoded requests are another 16%; reusing them would save 2% of the CPU at most, and every retained request would become a hazard.
- The heap's headroom of 256 MiB stays, since marking costs so little.
- `GOMAXPROCS` stays too. With 3 and 16 threads `f40+r5000` took 773, 716, 744 and 804, 750, 775 µs. With 5 it took 761, 653, 600, but those samples came 25 s earlier in each run, so the order may explain the difference.

### Checks

The tests of `test/operations` for limits, replies, TLS and restarts, `test/clientgo`, and seven scenarios and the short suite of `test/faults` passed on the loop. `FuzzSession` ran 131,000 inputs and `FuzzDispatch` 27,000. The Java client 3.3.5 passed its raw calls, a commit of 50 MB, scans and queries in plain text, except the put with a TTL. The Rust client was not run again.

### Wrong guesses

- That pacing would gain the prototype's 14 to 22%. The real loop is over half busy at these rates, so it batches by itself, and most context switches belong to other threads.
- That the loop would make much of `internal/base/transport` redundant. It made the package's own budget redundant instead.
- That variants can be compared within one closed loop. Its rate falls within 8 s while p50 falls and p99 reaches seconds, as if the sessions were gathering behind one row. The later variant always lost, so each now gets a new run.
- That a test with a timeout tests the loop. A context's deadline sends the stream to gRPC-Go, and `FuzzDispatch` passed that way at first.
