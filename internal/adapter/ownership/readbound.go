package ownership

// A hypervisor can hide a pause from the adapter's clock, so the lease also has a bound in
// placement's timestamps: the newest one known before a committed heartbeat, plus the lease
// duration. The revocation delay exceeds that duration by more than timestamps can slew, so
// a successor commits only above the bound.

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
