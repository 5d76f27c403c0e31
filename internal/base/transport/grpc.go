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

// ServerLimits holds the budgets that the connections of one gRPC server share.
type ServerLimits struct {
	messages                 *receiveBudget
	streams, reservedStreams fairshare.Budget
	reservedMethods          []string
}

// NewServerLimits returns unused budgets. The RPCs of reservedMethods, given
// by their full names, are never refused because of those of other methods.
func NewServerLimits(reservedMethods ...string) *ServerLimits {
	return &ServerLimits{
		messages: newReceiveBudget(MaxReceivingBytes), reservedMethods: reservedMethods,
		streams: fairshare.Budget{Capacity: MaxServerStreams}, reservedStreams: fairshare.Budget{Capacity: maxReservedStreams},
	}
}

// NewConnection is for a transport in front of gRPC-Go. Any goroutine may call closeSocket.
func (l *ServerLimits) NewConnection(remoteAddress net.Addr, closeSocket func()) *Connection {
	return l.messages.newConnection(remoteAddress, closeSocket)
}

// GetGRPCOptions returns the options of a server on a listener from Listen.
// Options appended to the result override these.
func (l *ServerLimits) GetGRPCOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ConnectionTimeout(connectTimeout),
		grpc.Creds(l.messages),
		grpc.ForceServerCodecV2(admittingCodec{encoding.GetCodecV2(proto.Name)}),
		grpc.InTapHandle(l.admitStream),
		grpc.MaxRecvMsgSize(MaxMessageSize),
		grpc.MaxConcurrentStreams(MaxConcurrentStreams),
		grpc.InitialWindowSize(streamWindowSize),
		grpc.InitialConnWindowSize(connectionWindowSize),
		// gRPC's default policy disconnects a client that pings every 10 s.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveInterval}),
	}
}

func (l *ServerLimits) selectStreamBudget(connection *Connection, method string) (*fairshare.Budget, *fairshare.Share) {
	if slices.Contains(l.reservedMethods, method) {
		return &l.reservedStreams, &connection.reservedStreams
	}
	return &l.streams, &connection.streams
}

// AcquireStream counts an RPC until release is called. It returns nil while connection holds its share of the method's limit.
func (l *ServerLimits) AcquireStream(connection *Connection, method string) (release func()) {
	streams, share := l.selectStreamBudget(connection, method)
	if !streams.TryAcquire(share, 1) {
		return nil
	}
	return func() { streams.Release(share, 1) }
}

// admitStream refuses an RPC before its request is read.
func (l *ServerLimits) admitStream(ctx context.Context, info *tap.Info) (context.Context, error) {
	connection := GetConnection(ctx)
	release := l.AcquireStream(connection, info.FullMethodName)
	if release == nil {
		limitHits.WithLabelValues("streams").Inc()
		streams, share := l.selectStreamBudget(connection, info.FullMethodName)
		return nil, status.Errorf(codes.ResourceExhausted, "connection has %d RPCs in flight, its share of the server's limit of %d", share.GetUsed(), streams.Capacity)
	}
	context.AfterFunc(ctx, release)
	return ctx, nil
}

// GRPCDialer returns the option that performs the TLS handshake below a
// plain-text gRPC client, with the PEM files as they are at that time.
func (s Security) GRPCDialer() grpc.DialOption {
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		return s.dial(ctx, &net.Dialer{Timeout: connectTimeout, Control: setUserTimeout}, address, []string{"h2"})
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
