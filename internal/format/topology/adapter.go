package topology

import "time"

// AdapterState is the life-cycle state of an adapter's current incarnation.
type AdapterState uint8

const (
	// AdapterRunning holds its fence and accepts regions.
	AdapterRunning AdapterState = iota + 1
	// AdapterStopping holds its fence while it hands its regions over.
	AdapterStopping
	// AdapterRevoked has lost its fence, and its lease has ended. Any process
	// may reassign its regions.
	AdapterRevoked
	// AdapterRemoved is a tombstone. Its address registers under a new store id.
	AdapterRemoved
)

// Adapter is the record of one adapter address, which TiKV's protocols call a
// store. It is immutable once it is part of a Topology.
type Adapter struct {
	StoreID       uint64            `json:"store_id"`
	Address       string            `json:"address"`
	StatusAddress string            `json:"status_address,omitempty"`
	Labels        map[string]string `json:"labels,omitempty"`
	// Incarnation identifies one registration. It is never reused and is the
	// value of the fence key while the fence is held.
	Incarnation uint64       `json:"incarnation"`
	State       AdapterState `json:"state"`
	// IsDraining is set by an operator, and outlives the incarnation.
	IsDraining bool `json:"is_draining,omitempty"`
	// LeaseDuration is how long the incarnation serves reads after it sent a
	// heartbeat that committed.
	LeaseDuration time.Duration `json:"lease_duration"`
	// StartUnixSeconds is wall time, for status reports and IsWarmingUp only.
	StartUnixSeconds int64 `json:"start_unix_seconds"`
	// IsRestart is set unless this is the store id's first incarnation.
	IsRestart bool `json:"is_restart,omitempty"`
	// FailureCount counts the store id's incarnations whose fence was revoked, not released.
	// Adapters of 955d00c defer lock expiry when it rises.
	FailureCount uint64 `json:"failure_count,omitempty"`
	// InheritedCommitTS covers the commits of the regions that were handed over to the incarnation.
	InheritedCommitTS uint64 `json:"inherited_commit_ts,omitempty"`
	// TakeoverCount grows whenever the incarnation receives a region that InheritedCommitTS does not cover.
	TakeoverCount uint64 `json:"takeover_count,omitempty"`
	// SupportedFormat is the newest cluster format of the incarnation's release; 0 means 1.
	SupportedFormat uint64 `json:"supported_format,omitempty"`
}

// warmUpDuration covers client-go's longest reconnect backoff and one health check.
const warmUpDuration = 5 * time.Second

// IsWarmingUp reports whether clients may still take the restarted adapter for
// dead, and so back off when they are redirected to it. It is a scheduling hint.
func (a *Adapter) IsWarmingUp() bool {
	age := time.Since(time.Unix(a.StartUnixSeconds, 0))
	return a.IsRestart && age.Abs() < warmUpDuration
}

// HoldsFence reports whether the current incarnation may write. A nil adapter
// holds no fence.
func (a *Adapter) HoldsFence() bool {
	return a != nil && (a.State == AdapterRunning || a.State == AdapterStopping)
}

// AcceptsRegions reports whether regions may move to the adapter.
func (a *Adapter) AcceptsRegions() bool {
	return a != nil && a.State == AdapterRunning && !a.IsDraining
}

// RevocationDelay is how long a heartbeat must be seen unchanged before the
// fence may be revoked. The margin covers clocks that differ in rate by up to
// 12.5%.
func (a *Adapter) RevocationDelay() time.Duration {
	return a.LeaseDuration + a.LeaseDuration/8
}
