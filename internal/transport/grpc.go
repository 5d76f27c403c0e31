package transport

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
)

const (
	// MaxMessageSize bounds one received gRPC message; a larger one fails with
	// ResourceExhausted. It is twice the largest configurable entry of 128 MiB.
	MaxMessageSize = 256 << 20
	// MaxConcurrentStreams bounds the RPCs of one connection; further ones wait in the client.
	MaxConcurrentStreams = 8192

	streamWindowSize     = 8 << 20
	connectionWindowSize = 32 << 20

	// These are client-go's default keepalive parameters.
	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 3 * time.Second
)

// GRPCServerOptions returns the options of a server on a listener from Listen.
// Options appended to the result override these.
func GRPCServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ConnectionTimeout(connectTimeout),
		grpc.MaxRecvMsgSize(MaxMessageSize),
		grpc.MaxConcurrentStreams(MaxConcurrentStreams),
		grpc.InitialWindowSize(streamWindowSize),
		grpc.InitialConnWindowSize(connectionWindowSize),
		// gRPC's default policy disconnects a client that pings every 10 s.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveInterval}),
	}
}

// GRPCDialOptions returns the options that reach a server on a listener from Listen.
func (s Security) GRPCDialOptions() []grpc.DialOption {
	return []grpc.DialOption{
		// The dialer performs the TLS handshake, with the PEM files as they are at that time.
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return s.dialWithProtocols(ctx, address, []string{"h2"})
		}),
		grpc.WithInitialWindowSize(streamWindowSize),
		grpc.WithInitialConnWindowSize(connectionWindowSize),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxMessageSize)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: keepaliveTimeout,
		}),
	}
}

// DialGRPC returns a lazily connected client for the server at address (HOST:PORT).
func (s Security) DialGRPC(address string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address, append(s.GRPCDialOptions(), options...)...)
}
