package pdgrpc

import (
	"context"

	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/grpcproxy"
	"github.com/parvane/kvbridge/internal/placement/routing"
)

// lockWaitService relays lock waits between adapters that cannot reach each other.
type lockWaitService struct {
	deadlockpb.UnimplementedDeadlockServer
	node *coordinator.Coordinator
}

func (s *lockWaitService) getRouter(ctx context.Context) (*routing.Router, error) {
	leadership, err := s.node.GetLeadership()
	if err != nil {
		return nil, convertError(err)
	}
	router, err := leadership.GetRouter(ctx)
	if err != nil {
		return nil, convertError(err)
	}
	return router, nil
}

// getRelayConnection returns the connection to the adapter that topology.RelayTargetKey names.
func (s *lockWaitService) getRelayConnection(ctx context.Context) (*grpc.ClientConn, error) {
	addresses := metadata.ValueFromIncomingContext(ctx, topology.RelayTargetKey)
	if len(addresses) != 1 {
		return nil, status.Errorf(codes.InvalidArgument, "metadata %s has %d values, expected 1", topology.RelayTargetKey, len(addresses))
	}
	router, err := s.getRouter(ctx)
	if err != nil {
		return nil, err
	}
	connection := router.FindConnection(addresses[0])
	if connection == nil {
		return nil, status.Errorf(codes.NotFound, "no running adapter has the address %q", addresses[0])
	}
	return connection, nil
}

func (s *lockWaitService) Detect(downstream deadlockpb.Deadlock_DetectServer) error {
	target, err := s.getRelayConnection(downstream.Context())
	if err != nil {
		return err
	}
	upstream, err := deadlockpb.NewDeadlockClient(target).Detect(downstream.Context())
	if err != nil {
		return err
	}
	return grpcproxy.CopyStreams(downstream, upstream)
}

// GetWaitForEntries returns the waits of the relay target or, without one, of all adapters.
func (s *lockWaitService) GetWaitForEntries(ctx context.Context, request *deadlockpb.WaitForEntriesRequest) (*deadlockpb.WaitForEntriesResponse, error) {
	filter := metadata.ValueFromIncomingContext(ctx, topology.WaiterFilterKey)
	if len(metadata.ValueFromIncomingContext(ctx, topology.RelayTargetKey)) > 0 {
		target, err := s.getRelayConnection(ctx)
		if err != nil {
			return nil, err
		}
		return deadlockpb.NewDeadlockClient(target).GetWaitForEntries(metadata.NewOutgoingContext(ctx, metadata.MD{topology.WaiterFilterKey: filter}), request)
	}
	router, err := s.getRouter(ctx)
	if err != nil {
		return nil, err
	}
	return &deadlockpb.WaitForEntriesResponse{Entries: router.ListLockWaits(ctx, filter)}, nil
}
