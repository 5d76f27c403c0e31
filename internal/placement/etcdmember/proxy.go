package etcdmember

import (
	"context"
	"errors"
	"runtime"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/transport"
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

// errStopped is retryable for reads and watches, and leaves a write's result unknown.
var errStopped = status.Error(codes.Unavailable, "etcd has stopped")

// convertCancellation replaces the error of a connection that server.stop has
// closed, which clients would take for their own, final, cancellation.
func convertCancellation(ctx context.Context, err error) error {
	if status.Code(err) == codes.Canceled && ctx.Err() == nil {
		return errStopped
	}
	return err
}

func invokeEtcd(
	ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	return convertCancellation(ctx, invoke(ctx, method, request, reply, connection, options...))
}

// GetClient returns a client of etcd's KV and Watch services, waiting briefly if etcd
// is catching up. The client fails once etcd stops; get a new one for each use.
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
	// A snapshot copies the database's pages without reading its records.
	if method == snapshotMethod && current.scrubber.waitForScrub(downstream.Context()) != nil {
		return errNotServing
	}
	incoming, _ := metadata.FromIncomingContext(downstream.Context())
	ctx, cancel := context.WithCancelCause(metadata.NewOutgoingContext(downstream.Context(), incoming))
	defer cancel(nil)
	if err := m.lockDatabase(ctx, method); err != nil {
		return err
	}
	if method == snapshotMethod {
		downstream = &snapshotStream{ServerStream: downstream, databaseLock: m.databaseLock, cancel: cancel}
	}
	upstream, err := current.connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return errNotServing
	}
	if method == "/etcdserverpb.KV/Txn" {
		checked := &transactionStream{ServerStream: downstream, request: &etcdserverpb.TxnRequest{}, cancel: cancel}
		defer runtime.KeepAlive(checked.request)
		downstream = checked
	}
	err = grpcproxy.CopyStreams(downstream, upstream)
	if refusal := context.Cause(ctx); status.Code(refusal) == codes.InvalidArgument || errors.Is(refusal, errSnapshotStalled) {
		return refusal
	}
	return convertCancellation(ctx, err)
}

// transactionStream applies transport.AdmitMessage to a transaction, which is
// the only request of etcd with recursive or repeated messages.
type transactionStream struct {
	grpc.ServerStream
	// request stays empty. It holds the charge for etcd's decoded copy.
	request *etcdserverpb.TxnRequest
	cancel  context.CancelCauseFunc
}

// RecvMsg implements grpc.ServerStream for grpcproxy, whose messages have only unknown fields.
func (s *transactionStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	err := transport.AdmitMessage(s.request, message.(proto.Message).ProtoReflect().GetUnknown())
	if err != nil {
		s.cancel(status.Errorf(codes.InvalidArgument, "etcd transaction: %v", err))
	}
	return err
}

func isForwarded(method string) bool {
	for _, prefix := range forwardedMethodPrefixes {
		if strings.HasPrefix(method, prefix) {
			return true
		}
	}
	return false
}
