# Bounding an adapter's memory under large requests and replies

## Problem

Admission bounds the commands in progress, but it sees a request only after gRPC has buffered and decoded it, and it knows nothing of a reply's size. The test runs an adapter under `ulimit -d` of 2.5 GiB. Two ordinary loads ended the process: 64 concurrent requests of 64 MiB, and 800 concurrent client-go gets of one 5 MiB value.

## Requests

Only the last option was built.

| Option | Why not |
|---|---|
| A lower message limit | A batch of 128 prewrites with documents is legitimate, and the limit times the streams is still unbounded |
| An interceptor with a semaphore | It runs after the message is in memory |
| Smaller flow-control windows | grpc-go opens a stream's window to the announced length as soon as it reads the prefix |
| A semaphore around `RecvMsg` | The length is unknown until the call returns, and an idle stream would hold a slot |
| Follow the frames below gRPC and reserve each announced length (chosen) | Costs a pass over the frame headers |

Always waiting for room would deadlock: a client interleaves its streams, so the rest of a message that holds a reservation can be behind the one that waits. Such a connection is closed. client-go sends its batches on one stream a connection, so it only waits.

The first guess was that a budget of 256 MiB gives a peak below 1 GiB. The peak was 2.3 GiB: a message is copied twice while it is decoded, and the collector's headroom multiplies that. With `GOMEMLIMIT=1500MiB` it is 1.4 to 1.6 GiB. Without the budget and with the same `GOMEMLIMIT`, the process exits.

## Replies

A batch stream stops reading at 32 MiB of unsent replies, but a burst starts all its commands before the first reply exists. The bound is therefore where a chunked value is allocated. A read past it is refused and not queued, because a small reply lets the stream's own limit take effect. Its error is the one with a backoff of 2 to 500 ms; `ServerIsBusy` would back off for seconds. A read was charged at most 8 MiB, or one long scan would starve all other reads of large values.

That left open the size of one reply, values below 64 KiB, pessimistic locks and unsent replies. TiKV has no limit to copy: its server sends messages of any length, and client-go accepts them.

| Option | Why not |
|---|---|
| End a large scan early | client-go takes a short reply for the end of the region and skips the other rows |
| A key error | The raw client ignores key errors: it would return an empty row and move on |
| Wait for room | A pessimistic lock would wait under its latches, and a read that holds the budget can be waiting for that write |
| One pool that refuses any growth | Scans that grow together refuse each other, and a reply larger than the pool never succeeds |
| Release when the command returns | gRPC queues one message of any size for each stream, and 80 unread streams of 40 MiB ended the adapter |
| Two pools, one overflow, and a charge that follows the encoded buffer (chosen) | |

The budget tells the bytes that a reply keeps from those that a read loads and may discard, so a pushed-down aggregate over gigabytes is still charged 8 MiB. `RaftEntryTooLarge` is the one region error that every client-go path returns to its caller. gRPC does not free queued buffers when a connection closes, so a cleanup releases their charge, and a refusal starts a collection at most every 5 s.

Two leaks turned up beside it. A key-only or sparse scan kept every store page alive through its keys, and now copies them. A pushed-down lookup kept the values of all its earlier prefetches.
