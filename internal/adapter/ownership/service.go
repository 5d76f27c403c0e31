package ownership

import (
	"context"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// RegisterService adds the service that the placement leader calls. It belongs
// on the server at Config.Address.
func (m *Manager) RegisterService(registrar grpc.ServiceRegistrar) {
	topology.RegisterControlServer(registrar, controlService{m})
}

// controlService implements region.ControlServer.
type controlService struct {
	manager *Manager
}

func (s controlService) Poll(ctx context.Context, request *topology.PollRequest) (*topology.PollResponse, error) {
	return s.manager.monitor.poll(ctx, request)
}

func (s controlService) Notify(ctx context.Context, notification *topology.Notification) (*topology.Notification, error) {
	view, err := s.manager.catalog.RefreshTo(ctx, notification.Sequence)
	s.manager.suspects.Set(notification.SuspectStoreIDs)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &topology.Notification{Sequence: view.Sequence()}, nil
}

func (s controlService) Execute(ctx context.Context, operation *topology.Operation) (*topology.OperationResult, error) {
	m := s.manager
	// A transfer's commit conflicts with any change that this adapter lacks.
	if transfer := operation.Transfer; transfer == nil || transfer.Sequence == 0 || transfer.Sequence > m.Topology().Sequence() {
		if _, err := m.catalog.Refresh(ctx); err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
	}
	result := &topology.OperationResult{}
	var err error
	switch {
	case operation.Transfer != nil:
		err = m.current.Load().transferRegions(ctx, operation.Transfer.Destinations)
	case operation.Split != nil:
		err = m.executeSplit(ctx, operation.Split, result)
	case operation.Merge != nil:
		err = m.current.Load().mergeRegions(ctx, operation.Merge.SourceID, operation.Merge.TargetID)
	case operation.RewriteKey != nil:
		err = m.rewriteKey(ctx, operation.RewriteKey)
	default:
		return nil, status.Error(codes.InvalidArgument, "operation has no field set")
	}
	switch {
	case errors.Is(err, kv.ErrUnknownResult) || errors.Is(err, errIncarnationEnded):
		return nil, status.Error(codes.Unavailable, err.Error())
	case err != nil:
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	result.Sequence = m.Topology().Sequence()
	return result, nil
}

func (s controlService) ProbeQuery(ctx context.Context, query *kv.Query) (*struct{}, error) {
	var err error
	switch m := s.manager; {
	case m.hasFailingQuery.Load():
		// Otherwise two adapters that lack different shards would give their regions to each other.
		err = errHasFailingQuery
	case !m.IsReady():
		err = errIncarnationEnded
	default:
		err = m.probeQuery(ctx, *query, fastProbeTimeout)
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &struct{}{}, nil
}

func (s controlService) GetLockTTL(_ context.Context, query *topology.LockQuery) (*uint64, error) {
	return new(s.manager.findLocalLockTTL(query.StartTS)), nil
}
