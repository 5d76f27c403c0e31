package transport

import (
	"context"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/parvane/kvbridge/internal/base/fairshare"
)

const (
	// MaxMessageSize bounds one received gRPC message; a larger one fails with
	// ResourceExhausted. It is twice the largest configurable entry of 128 MiB.
	MaxMessageSize = 256 << 20
	// MaxConcurrentStreams bounds the RPCs of one connection; further ones wait in the client.
	MaxConcurrentStreams = 8192

	// MaxServerStreams bounds the RPCs of one server; a further one fails with ResourceExhausted.
	MaxServerStreams = 32768
	// maxReservedStreams is the separate bound for the RPCs of a server's reservedMethods.
	maxReservedStreams = MaxServerStreams / 2

	streamWindowSize     = 8 << 20
	connectionWindowSize = 32 << 20

	// These are client-go's default keepalive parameters.
	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 3 * time.Second
)

// GRPCServerOptions returns the options of a server on a listener from Listen.
// Options appended to the result override these. The RPCs of reservedMethods, given
// by their full names, are never refused because of those of other methods.
func GRPCServerOptions(reservedMethods ...string) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ConnectionTimeout(connectTimeout),
		grpc.Creds(newReceiveBudget(MaxReceivingBytes)),
		grpc.ForceServerCodecV2(admittingCodec{encoding.GetCodecV2(proto.Name)}),
		grpc.InTapHandle(limitStreams(MaxServerStreams, reservedMethods...)),
		grpc.MaxRecvMsgSize(MaxMessageSize),
		grpc.MaxConcurrentStreams(MaxConcurrentStreams),
		grpc.InitialWindowSize(streamWindowSize),
		grpc.InitialConnWindowSize(connectionWindowSize),
		// gRPC's default policy disconnects a client that pings every 10 s.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveInterval}),
	}
}

// limitStreams refuses an RPC, before its request is read, while its connection
// holds its share of maxStreams, or for one of reservedMethods, of maxReservedStreams.
func limitStreams(maxStreams int64, reservedMethods ...string) tap.ServerInHandle {
	general, reserved := fairshare.Budget{Capacity: maxStreams}, fairshare.Budget{Capacity: maxReservedStreams}
	return func(ctx context.Context, info *tap.Info) (context.Context, error) {
		connection := GetConnection(ctx)
		streams, share := &general, &connection.streams
		if slices.Contains(reservedMethods, info.FullMethodName) {
			streams, share = &reserved, &connection.reservedStreams
		}
		if !streams.TryAcquire(share, 1) {
			limitHits.WithLabelValues("streams").Inc()
			return nil, status.Errorf(codes.ResourceExhausted, "connection has %d RPCs in flight, its share of the server's limit of %d", share.GetUsed(), streams.Capacity)
		}
		context.AfterFunc(ctx, func() { streams.Release(share, 1) })
		return ctx, nil
	}
}

// GRPCDialer returns the option that performs the TLS handshake below a
// plain-text gRPC client, with the PEM files as they are at that time.
func (s Security) GRPCDialer() grpc.DialOption {
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		return s.dialWithProtocols(ctx, address, []string{"h2"})
	})
}

// GRPCDialOptions returns the options that reach a server on a listener from Listen.
func (s Security) GRPCDialOptions() []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		s.GRPCDialer(),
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
