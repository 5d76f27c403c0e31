package server

// # Sockets
//
// On Linux the loop owns the sockets of the adapter's port, and speaks HTTP/2 and TLS itself.
// journal/loop-transport.md has the measurements.
//
//   - Other streams: Unary calls, and streams with a timeout, compression or a forwarding address, are
//     relayed to gRPC-Go frame by frame. Both kinds share their connection's limits. On other systems gRPC-Go
//     owns the sockets, and passes BatchCommands to the same loop.
//   - Long messages: A goroutine decodes a request or encodes a response above 128 KiB. An iteration reads
//     128 KiB and writes 256 KiB of one connection at most.
//   - Pacing: While at least three commands would share an iteration, the loop runs at intervals and no
//     packet wakes it. The interval is a quarter of the commands' mean latency, and 500 µs at most. So a
//     serial client and cached reads are not paced.
//   - Further loops: A loop that is over 90% busy passes connections to another, up to four loops and one
//     less than GOMAXPROCS. They return when fewer loops would have been under 70% busy for a second.
//     kvbridge_transport_loop_busy_seconds_total shows each loop's utilization.
//
// # Forwarding
//
//   - Replica read, or stale read up to the safe timestamp, on a follower. Goes to: The region's owner,
//     separately for each store-batched task. If that adapter loses its fence: It goes to the new owner.
//   - A command with is_retry_request that reaches one follower for the fifth time, as when its client cannot
//     reach the owner; then each such retry, until there has been none for 10 s. Goes to: The region's owner.
//     kvbridge_server_relayed_retries_total counts them. client-go sets that flag only if the region has
//     three peers. If that adapter loses its fence: It fails its transport.
//   - Any call with tikv-forwarded-host metadata; a stream at its first message. Goes to: That address, if it
//     is a registered adapter's; otherwise the call fails with FailedPrecondition. If that adapter loses its
//     fence: It fails with Unavailable.
