// Package transport opens every network connection of kvbridge, in plain text
// or with mutual TLS.
//
// TLS is applied to the connection by Listen and Dial, so the protocols above
// them (gRPC, HTTP, the store's own) need no credentials of their own.
//
// # Limits
//
//   - Connections of one port. Limit: 4,096. Past it: They wait in the kernel's queue. Those beyond a host's
//     share are closed.
//
//   - Handshake. Limit: 10 s. Past it: The connection is closed.
//
//   - Headers of an RPC, on Linux. Limit: 64 KiB. Past it: The RPC is reset. Above 128 KiB the connection is
//     closed.
//
//   - Messages being received by one server. Limit: 256 MiB in total, and 64 MiB for those up to 1 MiB; 1
//     minute each. Past it: The connection waits. If it is already in the middle of another message, or the
//     minute ends, it is closed.
//
//   - gzip messages being expanded, at three times their length. Limit: 256 MiB a process or one larger
//     message, and 64 MiB for those up to 1 MiB. Past it: They wait. Internal after 1 minute, or if as many
//     compressed bytes already wait.
//
//   - Decoded elements of the requests in which they take over 16 times the message's length, or over 32 MiB
//     and 3 times that length. Limit: 256 MiB a process, about 2 million mutations. Past it: Internal after
//     up to 1 s; InvalidArgument for an etcd transaction.
//
//   - RPCs in flight. Limit: 8,192 a connection; 32,768 a server, and separately 16,384 unary commits,
//     rollbacks and heartbeats. Past it: They wait in the client; ResourceExhausted.
//
//   - One BatchCommands stream. Limit: 8,192 unanswered commands; 128 commands or 256 KiB that have not
//     started; 32 MiB of unsent replies. Past it: The stream is not read.
//
//   - Frame on a log or storage port. Limit: 64 MiB. Past it: The connection is closed.
//
//   - Connections. A client is: an IP address. Beyond its share: The new connection is closed.
//
//   - RPCs in flight. A client is: a connection. Beyond its share: ResourceExhausted.
//
//   - Commands in progress, lock waiters. A client is: a connection. Beyond its share: ServerIsBusy.
//
//   - Unsent replies. A client is: a connection. Beyond its share: Its BatchCommands streams are not read,
//     and their running gets, scans and queries get ReadIndexNotReady.
//
//   - Encoded replies up to 1 KiB, 64 MiB in total. A client is: a connection. Beyond its share: Its streams
//     are not read, and its unary RPCs get ResourceExhausted. Unary commits, rollbacks and heartbeats are
//     served up to 128 MiB, and then wait.
//
// A stalled connection is closed when others need what it holds. kvbridge_transport_limit_hits_total counts
// both cases:
//
//   - It holds 1 MiB of replies in a pool that is three quarters full, and takes less than 128 KiB in a
//     second in which none of its large replies is being encoded. While its requests are still being read,
//     this takes up to 5 s more.
//   - Others wait for the room of its incomplete message, and it sends less than 256 KiB in 2 s.
package transport
