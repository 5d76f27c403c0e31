// Package loopgrpc serves chosen bidirectional gRPC streams on epoll loops, and relays
// all other streams of the same connections to an unchanged gRPC-Go server.
//
//	server, err := loopgrpc.Start(listener, loopgrpc.Config{NewService: newService, Limits: limits})
//	go grpcServer.Serve(server)
//
// One iteration of a Loop reads each ready socket once, runs the posted functions, calls
// Service.OnBatchEnd, and writes each socket once. A Service, its Handlers and their Streams
// belong to the loop's goroutine and must not block. Other goroutines use Loop.Post.
//
// The layers, from the socket up:
//
//   - Server accepts connections and completes their handshakes on goroutines.
//   - Loop and connection do the system calls and TLS.
//   - session is the HTTP/2 state machine. It does no I/O and reads no clock.
//   - Stream is one RPC that the loop serves, and relay carries the others to gRPC-Go.
//
// Start needs Linux. See journal/loop-transport.md.
package loopgrpc
