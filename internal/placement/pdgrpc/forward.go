package pdgrpc

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/etcdmember"
	"github.com/parvane/kvbridge/internal/placement/grpcproxy"
)

// forwardedHostKey is the metadata by which a client that cannot reach the
// leader names the leader's URL to a follower.
const forwardedHostKey = "pd-forwarded-host"

// forwarderNameKey is the metadata by which a follower names itself in a stream that it forwards.
const forwarderNameKey = "kvbridge-forwarder-bin"

// localMethods are the methods of pdpb.PD that every member answers itself.
var localMethods = []string{"GetMembers", "GetClusterInfo", "StoreGlobalConfig", "LoadGlobalConfig", "WatchGlobalConfig"}

// Forwarder passes the calls that carry forwardedHostKey to the leader. It dials
// only the address that the store records for the leader, and drops the
// metadata, so a call is forwarded at most once.
type Forwarder struct {
	node     *coordinator.Coordinator
	security transport.Security

	mutex sync.Mutex
	// connection is nil, or leads to address.
	connection *grpc.ClientConn
	address    string
	isClosed   bool
}

// NewForwarder returns a forwarder that takes effect through GetServerOptions.
func NewForwarder(node *coordinator.Coordinator, security transport.Security) *Forwarder {
	return &Forwarder{node: node, security: security}
}

// GetServerOptions returns the interceptors for the server of Register.
func (f *Forwarder) GetServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(f.interceptUnary), grpc.ChainStreamInterceptor(f.interceptStream)}
}

// Close ends the forwarded calls and refuses new ones.
func (f *Forwarder) Close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isClosed = true
	f.replaceConnection(nil, "")
}

// replaceConnection requires the mutex.
func (f *Forwarder) replaceConnection(connection *grpc.ClientConn, address string) {
	if f.connection != nil {
		_ = f.connection.Close()
	}
	f.connection, f.address = connection, address
}

// selectConnection returns the connection to forward a call on, or nil if this member answers it.
func (f *Forwarder) selectConnection(ctx context.Context, fullMethod string) (*grpc.ClientConn, error) {
	hosts := metadata.ValueFromIncomingContext(ctx, forwardedHostKey)
	method, isPDMethod := strings.CutPrefix(fullMethod, "/pdpb.PD/")
	if len(hosts) == 0 || hosts[0] == "" || !isPDMethod || slices.Contains(localMethods, method) {
		return nil, nil
	}
	leader := f.node.GetMembers(ctx).Leader
	if leader == nil {
		return nil, errNotLeader
	}
	address := etcdmember.TrimScheme(leader.ClientUrls[0])
	if hosts[0] != "http://"+address && hosts[0] != "https://"+address {
		return nil, status.Errorf(codes.InvalidArgument, "forwarded host %q is not a client URL of the PD leader: pd is not leader of cluster", hosts[0])
	}
	if leader.Name == f.node.Name {
		return nil, nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return nil, errNotLeader
	}
	if f.address != address {
		connection, err := f.security.DialGRPC(address)
		if err != nil {
			return nil, err
		}
		f.replaceConnection(connection, address)
	}
	return f.connection, nil
}

func (f *Forwarder) interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	connection, err := f.selectConnection(ctx, info.FullMethod)
	if err != nil {
		return nil, err
	} else if connection == nil {
		return handler(ctx, request)
	}
	// An Empty keeps every field as an unknown one and marshals it unchanged.
	response := &emptypb.Empty{}
	return response, convertForwardingError(ctx, connection.Invoke(ctx, info.FullMethod, request, response))
}

func (f *Forwarder) interceptStream(server any, downstream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	ctx := downstream.Context()
	connection, err := f.selectConnection(ctx, info.FullMethod)
	if err != nil {
		return err
	} else if connection == nil {
		if info.FullMethod == tsoMethod {
			downstream = timestampStream{downstream, f.node, cmp.Or(metadata.ValueFromIncomingContext(ctx, forwarderNameKey)...)}
		}
		return handler(server, downstream)
	}
	ctx = metadata.AppendToOutgoingContext(ctx, forwarderNameKey, f.node.Name)
	upstream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, info.FullMethod)
	if err == nil {
		err = grpcproxy.CopyStreams(downstream, upstream)
	}
	return convertForwardingError(ctx, err)
}

// timestampStream reports the route of each request to node.
type timestampStream struct {
	grpc.ServerStream
	node          *coordinator.Coordinator
	forwarderName string
}

func (s timestampStream) RecvMsg(message any) error {
	err := s.ServerStream.RecvMsg(message)
	if err == nil {
		s.node.RecordTimestampRequest(s.forwarderName)
	}
	return err
}

// convertForwardingError reports a call that replaceConnection cancelled as a change of leader.
func convertForwardingError(ctx context.Context, err error) error {
	if status.Code(err) == codes.Canceled && ctx.Err() == nil {
		return errNotLeader
	}
	return err
}
