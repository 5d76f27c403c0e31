package placement

import (
	"errors"
	"net"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/loopgrpc"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/pdgrpc"
	"github.com/parvane/kvbridge/internal/placement/witness"
)

// startLoop serves timestamps and witnessed locks on an event loop, and returns the listener of
// everything else. Where loopgrpc is not supported, gRPC-Go serves those streams too.
func startLoop(listener net.Listener, limits *transport.ServerLimits, member *coordinator.Coordinator, lockWitness *witness.Witness) (_ net.Listener, stop func(), _ error) {
	if sockets, isSocketListener := listener.(*transport.Listener); isSocketListener {
		sockets.EnableRawIO() // It is for the confirmations.
	}
	server, err := loopgrpc.Start(listener, loopgrpc.Config{Limits: limits, MaxMessageBytes: maxMessageBytes, NewService: func(loop *loopgrpc.Loop) loopgrpc.Service {
		services := loopServices{pdgrpc.NewTimestampLoop(member, loop.Post)}
		if lockWitness != nil {
			services = append(services, lockWitness.NewAppendLoop(loop.Post))
		}
		return services
	}})
	if errors.Is(err, errors.ErrUnsupported) {
		return listener, func() {}, nil
	} else if err != nil {
		return nil, nil, err
	}
	return server, server.Stop, nil
}

// loopServices share one loop.
type loopServices []loopgrpc.Service

// OpenStream implements loopgrpc.Service.
func (s loopServices) OpenStream(stream *loopgrpc.Stream, header loopgrpc.Header) loopgrpc.Handler {
	for _, service := range s {
		if handler := service.OpenStream(stream, header); handler != nil {
			return handler
		}
	}
	return nil
}

// OnBatchEnd implements loopgrpc.Service.
func (s loopServices) OnBatchEnd() {
	for _, service := range s {
		service.OnBatchEnd()
	}
}
