package ownership

import (
	"context"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// A hypervisor can hide a pause from the adapter's clock, so the lease also has a bound in
// placement's timestamps: topology.Adapter.ComputeLeaseBound of the newest one known before a
// committed heartbeat. A revoker waits until placement has issued a greater timestamp, so a
// successor commits only above the bound.

// RecordTimestamp notes a timestamp that placement has issued.
func (m *Manager) RecordTimestamp(ts uint64) {
	lease := m.current.Load().lease
	lease.issuedTS.Raise(ts)
	lease.signalFirstTimestamp()
}

// IsCoveredByLease reports whether no other owner can commit at or below ts.
// It is false until a heartbeat has followed RecordTimestamp.
func (m *Manager) IsCoveredByLease(ts uint64) bool {
	return ts <= m.current.Load().lease.maxCoveredTS.Load()
}

// waitForLeaseEnd returns once the heartbeats that predecessor committed before the call cover no
// request. Timestamps can take longer than the clock, if a pause was hidden from the placement leader.
func (m *Manager) waitForLeaseEnd(ctx context.Context, predecessor *topology.Adapter) error {
	if !m.config.HasAdvancingTimestamps {
		return clock.Sleep(ctx, predecessor.RevocationDelay())
	}
	firstTS, err := m.waitForTimestampAbove(ctx, 0)
	if err != nil {
		return err
	}
	if err := clock.Sleep(ctx, predecessor.RevocationDelay()); err != nil {
		return err
	}
	_, err = m.waitForTimestampAbove(ctx, predecessor.ComputeLeaseBound(firstTS))
	return err
}

func (m *Manager) waitForTimestampAbove(ctx context.Context, bound uint64) (uint64, error) {
	for {
		requestContext, cancel := context.WithTimeout(ctx, timestampTimeout)
		ts, err := m.config.GetTimestamp(requestContext)
		if cancel(); err == nil && ts > bound {
			return ts, nil
		}
		if err := clock.Sleep(ctx, retryDelay); err != nil {
			return 0, err
		}
	}
}
