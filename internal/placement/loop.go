package placement

import (
	"errors"
	"net"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/loopgrpc"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/pdgrpc"
)

// startLoop serves timestamps on an event loop, and returns the listener of
// everything else. Where loopgrpc is not supported, gRPC-Go serves those streams too.
func startLoop(listener net.Listener, limits *transport.ServerLimits, member *coordinator.Coordinator) (_ net.Listener, stop func(), _ error) {
	if sockets, isSocketListener := listener.(*transport.Listener); isSocketListener {
		sockets.EnableRawIO() // It is for the confirmations and the witness.
	}
	server, err := loopgrpc.Start(listener, loopgrpc.Config{Limits: limits, MaxMessageBytes: maxMessageBytes, NewService: func(loop *loopgrpc.Loop) loopgrpc.Service {
		return pdgrpc.NewTimestampLoop(member, loop.Post)
	}})
	if errors.Is(err, errors.ErrUnsupported) {
		return listener, func() {}, nil
	} else if err != nil {
		return nil, nil, err
	}
	return server, server.Stop, nil
}
