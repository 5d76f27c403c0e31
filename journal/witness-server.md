# The witness's wake-ups

## Problem

Under `freight` at 4,000 a second, the three [lock witnesses](lock-witnesses.md) synced about 1,000 times a second in all. A batch passed through four goroutines and cost about 400 µs of CPU. The write and the `fdatasync` alone cost 70 µs and 2.3 context switches in a C program.

## Decision

`Append` is on the port's event loop, and its protocol is unchanged. The loop adds the batches of all streams to the table. One goroutine submits the block through Linux AIO, with `O_DIRECT` and `O_DSYNC`, and waits for an eventfd in Go's poller. Where the kernel or the file system refuses that, it writes through the page cache and calls `fdatasync`. A batch is acknowledged only by a sync that started after it.

## Measurements

`tsobench witness` and `tsobench append` with [the variants' patch](../experiments/tsobench/witness-sync-variants.patch): one witness with 2 threads, and one batch of 150 bytes at a time, a millisecond apart. The figures are the witness's process, so they omit the kernel's worker threads, but include those of io_uring.

Three alternating runs of 2 s on an idle virtual machine. "`go`" starts a goroutine for each sync, which wakes a second thread; the other rows wake a waiting one through an eventfd.

| Variant | CPU, µs a batch | Switches | p50, µs |
|---|---|--:|---|
| gRPC-Go, `fdatasync` | 390, 392, 417 | 10.9 | 559, 563, 602 |
| Loop, `go`, `fdatasync` | 352, 342, 375 | 11.8 | 505, 499, 530 |
| The same with a blocking direct write | 359, 367, 368 | 11.9 | 530, 529, 544 |
| The same with a buffered write in the runtime's `entersyscallblock` | 261, 288, 302 | 8.4 | 451, 482, 501 |
| Buffered write, then `fdatasync` by AIO, `go` | 196, 232, 235 | 6.8 | 503, 625, 625 |
| The same without `go` | 162, 180, 190 | 5.1 | 528, 588, 614 |
| **Direct write by AIO** | 214, 192, 214 | 4.8 | 474, 465, 464 |
| The same with a raw `io_submit`, `go` | 193, 184, 181 | 4.8 | 470, 463, 422 |
| The same without `go` | 145, 149, 131 | 2.2 | 443, 452, 402 |
| io_uring, buffered | 197, 236, 251 | 7.4 | 411, 494, 516 |
| io_uring, direct | 223, 220, 222 | 8.9 | 543, 565, 555 |

The product has the marked row with `go`, which keeps the loop's part portable and adds about 40 µs in the pairs above. io_uring gains nothing over it, and containers often forbid it.

## Wrong guesses

- **That the loop would do for witnesses what it did for timestamps.** By itself it saved almost nothing. While a thread blocks in a system call and another processor is idle, Go leaves it its processor for 10 ms, and the monitor thread polls it, at first every 20 µs.
- **That an asynchronous `fdatasync` was as good as a direct write.** It was built first, from a busy machine's figures. On an idle one it added about 100 µs to each batch.
- **That the cheapest variant could be used.** A direct write can wait inside `io_submit`, for the file system's journal or a full request queue. In a raw system call that would stop the garbage collector, and with it the leader's timestamps.

## Serial locks

A serial lock with its timestamp takes 1.5 to 2.2 ms, and 0.8 ms on TiKV, which answers from memory. The goal of 1.2 times leaves 0.16 ms. One sync of this disk takes 0.22 to 0.27 ms by itself, and the round trip to a witness about 0.25 ms, so a durable lock cannot reach it here. On one machine, three witnesses and the store's three logs also share the disk for each lock: in a run on a busy machine a sync took 0.65 ms on average, and the batch 1.1 ms.

## Plain sockets

On the adapter, a batch still passed a sender goroutine and gRPC-Go's writer for each witness, and its answer a reader and a receiver. `Append` now has a connection of its own with length-prefixed messages. The event loop writes a batch itself while under 8 KiB and eight batches are unanswered, because that write cannot block. The witness runs the goroutines that it already had for gRPC, so the copy of `Append` on its event loop is deleted.

A batch also skips the slowest witness, unless one of the others has taken twice its usual time or 20 ms have passed. That removes a third of the messages and syncs. A session still gets every unreleased entry in order, so recovery is unchanged. If a member of the quorum stalls and no further batch follows, the store answers.

The two changes were measured only together: [0.13 ms less for a lock, and 10 to 30% less server CPU for a hot row](hot-row-cycle.md#measurements). One goroutine that reads, syncs and answers was rejected by reasoning: a batch that arrives during its own connection's sync would miss the next one too.
