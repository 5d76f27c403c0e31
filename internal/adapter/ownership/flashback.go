package ownership

import (
	"context"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/format/topology"
)

// SetFlashback durably marks the request's region as in a flashback that began
// at startTS, after all commands in progress have ended. It compares both epoch
// fields. An error means that the outcome is unknown, and must fail the transport.
func (m *Manager) SetFlashback(ctx context.Context, request *kvrpcpb.Context, startTS uint64) (*errorpb.Error, error) {
	return m.changeFlashback(ctx, request, true, startTS)
}

// ClearFlashback removes the mark of SetFlashback, with the same checks and results.
func (m *Manager) ClearFlashback(ctx context.Context, request *kvrpcpb.Context) (*errorpb.Error, error) {
	return m.changeFlashback(ctx, request, false, 0)
}

func (m *Manager) changeFlashback(ctx context.Context, request *kvrpcpb.Context, isInFlashback bool, startTS uint64) (*errorpb.Error, error) {
	if actual := m.StoreID(); request.GetPeer().GetStoreId() != actual {
		return newStoreNotMatchError(request.GetPeer().GetStoreId(), actual).report(), nil
	}
	id := request.GetRegionId()
	current, found, unlock, err := m.lockRegion(ctx, id, func(view *topology.Topology) *regionError {
		return checkRequest(view, request, LookupOptions{IsFlashback: true, checksConfVersion: true})
	})
	if err != nil {
		return convertTransitionError(id, err)
	}
	defer unlock()
	// Even an unchanged mark is confirmed by the store, in case the fence is lost.
	isChanged := found.Record.IsInFlashback != isInFlashback || found.Record.FlashbackStartTS != startTS
	err = current.runTransition("flashback", newTransition(id), func() error {
		return current.commitChange(func(change *topology.Change) error {
			if isChanged {
				change.SetFlashback(id, isInFlashback, startTS)
			}
			return nil
		})
	})
	if err != nil {
		return convertTransitionError(id, err)
	}
	return nil, nil
}
