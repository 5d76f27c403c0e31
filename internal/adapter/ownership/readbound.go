package ownership

import (
	"context"

	"github.com/parvane/kvbridge/internal/adapter/engine"
)

// A hypervisor can hide a pause from the adapter's clock, so the lease also has a bound in
// placement's timestamps: the newest one known before a committed heartbeat, plus the lease
// duration. The revocation delay exceeds that duration by more than timestamps can slew, so
// a successor commits only above the bound.

// RecordTimestamp notes a timestamp that placement has issued.
func (m *Manager) RecordTimestamp(ts uint64) {
	m.current.Load().lease.issuedTS.Raise(ts)
}

// IsCoveredByLease reports whether no other owner can commit at or below ts. Until a
// heartbeat has followed RecordTimestamp, only the lease's clock ensures that.
func (m *Manager) IsCoveredByLease(ts uint64) bool {
	bound := m.current.Load().lease.maxCoveredTS.Load()
	return ts <= bound || bound == 0
}

// RefreshFence reads the topology, and ends the current incarnation if it was revoked before the call.
// It leaves an expired lease to Lookup, whose answer sends the client to another adapter.
func (m *Manager) RefreshFence(ctx context.Context) error {
	current := m.current.Load()
	if !current.lease.IsValid() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	view, err := m.catalog.Refresh(ctx)
	if err != nil && current.lease.IsValid() {
		return engine.ErrUnavailable
	}
	if err == nil && !current.holdsFence(view) {
		current.lease.OnFenced()
	}
	return nil
}
