package pdgrpc

import (
	"context"

	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"
	"google.golang.org/grpc/metadata"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
)

// lockWaitService relays lock waits between adapters that cannot reach each other.
type lockWaitService struct {
	deadlockpb.UnimplementedDeadlockServer
	node *coordinator.Coordinator
}

func (s *lockWaitService) GetWaitForEntries(ctx context.Context, _ *deadlockpb.WaitForEntriesRequest) (*deadlockpb.WaitForEntriesResponse, error) {
	leadership, err := s.node.GetLeadership()
	if err != nil {
		return nil, convertError(err)
	}
	router, err := leadership.GetRouter(ctx)
	if err != nil {
		return nil, convertError(err)
	}
	return &deadlockpb.WaitForEntriesResponse{Entries: router.ListLockWaits(ctx, metadata.ValueFromIncomingContext(ctx, topology.WaiterFilterKey))}, nil
}
