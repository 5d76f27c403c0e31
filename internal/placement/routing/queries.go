package routing

import (
	"maps"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// storeVersion is the TiKV release whose protocol the adapters speak.
	storeVersion = "8.5.8"
	// downAfter is the heartbeat age after which PD calls a store Down.
	downAfter = 30 * time.Minute
)

// Route is a region as PD reports it. Keys are memcomparable.
type Route struct {
	Region *metapb.Region
	Leader *metapb.Peer
	// DownPeers lists the peers that have been down for Config.DownPeerTimeout.
	DownPeers []*pdpb.PeerStats
}

func (r *Router) buildRoute(view *topology.Topology, record *topology.Region) (Route, bool) {
	if record == nil {
		return Route{}, false
	}
	route := Route{Region: record.Meta(), Leader: record.Leader()}
	for _, peer := range record.Peers {
		if peer.StoreID == record.OwnerStoreID || view.GetAdapter(peer.StoreID).HoldsFence() {
			continue
		}
		if heartbeatAge := r.stats.getHeartbeatAge(peer.StoreID); heartbeatAge >= r.config.DownPeerTimeout {
			route.DownPeers = append(route.DownPeers, &pdpb.PeerStats{Peer: peer.Meta(), DownSeconds: uint64(heartbeatAge.Seconds())})
		}
	}
	return route, true
}

// IsBootstrapped reports whether an adapter has registered, so that regions
// exist, and after a restore whether all regions have left the retired adapters.
func (r *Router) IsBootstrapped() bool {
	if r.isBootstrapped.Load() {
		return true
	}
	view := r.Topology()
	hasRetiredOwner := slices.ContainsFunc(view.ListAdapters(), func(adapter *topology.Adapter) bool {
		return adapter.IsRetired() && view.GetCounts(adapter.StoreID).Owned > 0
	})
	if view.RegionCount() == 0 || hasRetiredOwner {
		return false
	}
	r.isBootstrapped.Store(true)
	return true
}

func isTombstone(adapter *topology.Adapter) bool {
	return adapter.State == topology.AdapterRemoved || adapter.IsRetired()
}

// IsSchedulingPaused reports the setting of SetSchedulingPaused.
func (r *Router) IsSchedulingPaused() bool { return r.Topology().IsSchedulingPaused() }

// GetRegionCount returns the number of regions.
func (r *Router) GetRegionCount() int { return r.Topology().RegionCount() }

// GetRegion returns the region that holds key.
func (r *Router) GetRegion(key []byte) (Route, bool) {
	view := r.Topology()
	return r.buildRoute(view, view.FindRegion(key))
}

// GetPrevRegion returns the left neighbor of the region that holds key.
func (r *Router) GetPrevRegion(key []byte) (Route, bool) {
	view := r.Topology()
	if record := view.FindRegion(key); record != nil {
		for previous := range view.ScanRegionsBefore(record) {
			return r.buildRoute(view, previous)
		}
	}
	return Route{}, false
}

// GetRegionByID returns the region with the given id.
func (r *Router) GetRegionByID(id uint64) (Route, bool) {
	view := r.Topology()
	return r.buildRoute(view, view.GetRegion(id))
}

// ScanRegions returns the regions that overlap [start, end), in key order and
// without gaps. An empty end is unbounded, and so is a limit below 1.
func (r *Router) ScanRegions(start, end []byte, limit int) []Route {
	view := r.Topology()
	var routes []Route
	for record := range view.ScanRegions(start, end) {
		route, _ := r.buildRoute(view, record)
		if routes = append(routes, route); len(routes) == limit {
			break
		}
	}
	return routes
}

// StoreStatus is an adapter as PD reports a store.
type StoreStatus struct {
	Meta *metapb.Store
	// Stats gives rates as amounts in an interval of one second. An adapter has
	// no disk, so its capacity is an equal share of the store's.
	Stats *pdpb.StoreStats
	// StateName is Up, Disconnected, Down, Offline (draining) or Tombstone.
	StateName string
	// IsDisconnected is set while the heartbeats are missing, whatever StateName is.
	IsDisconnected bool
	// The leader figures cover the owned regions, and the region figures all
	// that list the adapter as a peer.
	LeaderCount, RegionCount int
	LeaderBytes, RegionBytes int64
	RequestsPerSecond        float64
	StartTime, LastHeartbeat time.Time
}

// GetStore returns the adapter with the given store id.
func (r *Router) GetStore(id uint64) (StoreStatus, bool) {
	view := r.Topology()
	adapter := view.GetAdapter(id)
	if adapter == nil {
		return StoreStatus{}, false
	}
	return r.buildStoreStatus(view, adapter), true
}

// ListStores returns all adapters, tombstones too, ordered by store id.
func (r *Router) ListStores() []StoreStatus {
	view := r.Topology()
	var stores []StoreStatus
	for _, adapter := range view.ListAdapters() {
		stores = append(stores, r.buildStoreStatus(view, adapter))
	}
	return stores
}

func (r *Router) buildStoreStatus(view *topology.Topology, adapter *topology.Adapter) StoreStatus {
	id := adapter.StoreID
	counts, load, heartbeatAge := view.GetCounts(id), r.stats.getLoads(id).total, r.stats.getHeartbeatAge(id)
	status := StoreStatus{
		LeaderCount: counts.Owned, RegionCount: counts.Peers, RequestsPerSecond: load.Requests,
		StartTime: time.Unix(adapter.StartUnixSeconds, 0), LastHeartbeat: time.Now().Add(-heartbeatAge),
		IsDisconnected: !adapter.HoldsFence() || heartbeatAge > adapter.RevocationDelay(),
	}
	status.LeaderBytes, status.RegionBytes = r.stats.getStoreBytes(id)
	status.Meta = &metapb.Store{
		Id: id, Address: adapter.Address, PeerAddress: adapter.Address, StatusAddress: adapter.StatusAddress, Version: storeVersion,
		StartTimestamp: adapter.StartUnixSeconds, LastHeartbeat: status.LastHeartbeat.UnixNano(), NodeState: metapb.NodeState_Serving,
	}
	for _, key := range slices.Sorted(maps.Keys(adapter.Labels)) {
		status.Meta.Labels = append(status.Meta.Labels, &metapb.StoreLabel{Key: key, Value: adapter.Labels[key]})
	}
	endSeconds := uint64(status.LastHeartbeat.Unix())
	status.Stats = &pdpb.StoreStats{
		StoreId: id, RegionCount: uint32(counts.Peers), StartTime: uint32(adapter.StartUnixSeconds), UsedSize: uint64(status.LeaderBytes),
		BytesRead: uint64(load.ReadBytes), BytesWritten: uint64(load.WrittenBytes), KeysRead: uint64(load.ReadKeys), KeysWritten: uint64(load.WrittenKeys),
		Interval: &pdpb.TimeInterval{StartTimestamp: endSeconds - 1, EndTimestamp: endSeconds},
	}
	status.Stats.Capacity, status.Stats.Available = r.getCapacityShare(view, adapter)
	switch {
	case isTombstone(adapter):
		status.Meta.State, status.Meta.NodeState, status.StateName = metapb.StoreState_Tombstone, metapb.NodeState_Removed, "Tombstone"
	case adapter.IsDraining:
		status.Meta.State, status.Meta.NodeState, status.StateName = metapb.StoreState_Offline, metapb.NodeState_Removing, "Offline"
	case heartbeatAge >= downAfter:
		status.StateName = "Down"
	case status.IsDisconnected:
		status.StateName = "Disconnected"
	default:
		status.StateName = "Up"
	}
	return status
}
