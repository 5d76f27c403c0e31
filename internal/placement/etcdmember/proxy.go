package etcdmember

import (
	"context"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/placement/grpcproxy"
)

// forwardedMethodPrefixes lists the etcd methods that clients may call. Changes
// of membership and authentication would break the rejoin procedure.
var forwardedMethodPrefixes = []string{
	"/etcdserverpb.KV/",
	"/etcdserverpb.Watch/",
	"/etcdserverpb.Lease/",
	"/etcdserverpb.Maintenance/",
	"/etcdserverpb.Cluster/MemberList",
}

// errNotServing has the text of a request that never left etcd's client, which
// is the only error after which that client retries a write on another member.
var errNotServing = status.Error(codes.Unavailable, "there is no connection available")

// GetClient returns an in-process client of etcd, waiting briefly if etcd is
// catching up. The client fails once etcd stops; get a new one for each use.
func (m *Member) GetClient(ctx context.Context) (*clientv3.Client, error) {
	current, err := m.waitForServer(ctx)
	if err != nil {
		return nil, status.Error(codes.Unavailable, "etcd has not caught up with the other placement members")
	}
	return current.client, nil
}

func (m *Member) waitForServer(ctx context.Context) (*server, error) {
	ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
	defer cancel()
	for {
		if current := m.servingServer.Load(); current != nil {
			return current, nil
		}
		if clock.Sleep(ctx, retryInterval) != nil {
			return nil, errNotServing
		}
	}
}

// ForwardStream is the grpc.UnknownServiceHandler that passes a call to the
// current etcd server. The port thus outlives each server, and the services
// beside etcd's do not pay for its interceptors.
func (m *Member) ForwardStream(_ any, downstream grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(downstream)
	if !isForwarded(method) {
		return status.Errorf(codes.Unimplemented, "unknown method %s", method)
	}
	current, err := m.waitForServer(downstream.Context())
	if err != nil {
		return err
	}
	incoming, _ := metadata.FromIncomingContext(downstream.Context())
	ctx, cancel := context.WithCancel(metadata.NewOutgoingContext(downstream.Context(), incoming))
	defer cancel()
	upstream, err := current.connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return errNotServing
	}
	return grpcproxy.CopyStreams(downstream, upstream)
}

func isForwarded(method string) bool {
	for _, prefix := range forwardedMethodPrefixes {
		if strings.HasPrefix(method, prefix) {
			return true
		}
	}
	return false
}
