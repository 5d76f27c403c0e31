package ownership

import (
	"context"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

// outageWaitTimeout bounds one request's wait for the store. client-go lets a write run for 20 s.
const outageWaitTimeout = 10 * time.Second

// IsWaitingForStore reports whether the lease has lapsed although no other adapter can serve the
// regions: the placement leader polls an adapter until it has revoked its fence.
func (m *Manager) IsWaitingForStore() bool {
	current := m.current.Load()
	return !current.lease.IsValid() && current.lease.lifetime.Err() == nil && !m.isStopping.Load() && m.monitor.isPlacementAttached()
}

// lookUpAcrossOutage is lookUpSlowly, but keeps the client at this adapter while IsWaitingForStore holds. After
// NotLeader, client-go drops its route, fails to load another, and sleeps for up to 3 s at a time. It would
// return long after the store, and later transactions would overtake it. See journal/bugs/waiter-starves-after-an-outage.md.
func (m *Manager) lookUpAcrossOutage(ctx context.Context, request *kvrpcpb.Context, options LookupOptions) (*Region, *regionError) {
	defer scheduler.BeginWait(ctx, scheduler.WaitRegion).End()
	found, err := m.lookUpSlowly(ctx, request, options)
	if err == nil || err.NotLeader == nil || err.NotLeader.Leader != nil || !m.IsWaitingForStore() {
		return found, err
	}
	limited, cancel := context.WithTimeout(ctx, outageWaitTimeout)
	defer cancel()
	for {
		// A lapsed lease also signals at each heartbeat.
		renewed := m.current.Load().lease.getRenewalSignal()
		if !m.IsWaitingForStore() {
			return m.lookUpSlowly(ctx, request, options)
		}
		select {
		case <-renewed:
		case <-limited.Done():
			return nil, &regionError{kind: "other", wireError: *regionerror.NewUnavailable(request.GetRegionId(), "store is unavailable").Wire}
		}
	}
}
