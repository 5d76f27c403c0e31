package routing

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/format/topology"
)

// assumedRowBytes converts a size into a key count, which the store does not sample.
const assumedRowBytes = 256

// RegionStats holds a region's estimates. They are zero until its owner reports.
type RegionStats struct {
	// ApproximateKeys is derived from ApproximateBytes with a fixed row size.
	ApproximateBytes, ApproximateKeys int64
	Load                              topology.Load
}

// GetRegionStats returns the estimates for the region with the given id.
func (r *Router) GetRegionStats(id uint64) RegionStats {
	record := r.Topology().GetRegion(id)
	if record == nil {
		return RegionStats{}
	}
	byteCount := r.stats.getRegion(id).size.Bytes
	return RegionStats{ApproximateBytes: byteCount, ApproximateKeys: byteCount / assumedRowBytes, Load: r.stats.getLoads(record.OwnerStoreID).regions[id]}
}

// Direction selects the reads or the writes of a load.
type Direction int

// The directions.
const (
	Reads Direction = iota
	Writes
	directionCount
)

// Flow is one direction of a load, per second.
type Flow struct{ Bytes, Keys, Requests float64 }

// GetFlow returns the part of load in direction d.
func (d Direction) GetFlow(load topology.Load) Flow {
	if d == Reads {
		return Flow{load.ReadBytes, load.ReadKeys, load.ReadRequests}
	}
	return Flow{load.WrittenBytes, load.WrittenKeys, load.WriteRequests}
}

// hotThresholds holds the rates of which a hot region reaches at least one. Scheduling does not use them.
var hotThresholds = [directionCount]Flow{Reads: {Bytes: 8 << 10, Keys: 128, Requests: 128}, Writes: {Bytes: 1 << 10, Keys: 32, Requests: 32}}

// hotDegrees holds, for each direction and hot region, the number of consecutive reports after which it was hot.
type hotDegrees [directionCount]map[uint64]int

// advance returns the degrees after a report that has led to the averaged loads.
func (previous hotDegrees) advance(loads map[uint64]topology.Load) (next hotDegrees) {
	for direction, threshold := range hotThresholds {
		next[direction] = map[uint64]int{}
		for id, load := range loads {
			if flow := Direction(direction).GetFlow(load); flow.Bytes >= threshold.Bytes || flow.Keys >= threshold.Keys || flow.Requests >= threshold.Requests {
				next[direction][id] = previous[direction][id] + 1
			}
		}
	}
	return next
}

// StoreFlow is one direction of an adapter's load.
type StoreFlow struct {
	StoreID    uint64
	Total      Flow
	ReportTime time.Time
	// HotRegions is in descending order of bytes.
	HotRegions []HotRegion
}

// HotRegion is a region whose flow has reached a threshold in Degree consecutive reports.
type HotRegion struct {
	Flow
	Record *topology.Region
	Degree int
}

// ListStoreFlows returns the flows of the adapters that can serve regions, ordered by store id.
func (r *Router) ListStoreFlows(direction Direction) (flows []StoreFlow) {
	view := r.Topology()
	for _, adapter := range view.ListAdapters() {
		if !adapter.HoldsFence() {
			continue
		}
		loads := r.stats.getLoads(adapter.StoreID)
		flow := StoreFlow{StoreID: adapter.StoreID, Total: direction.GetFlow(loads.total), ReportTime: loads.reportTime}
		for _, id := range slices.Sorted(maps.Keys(loads.hotDegrees[direction])) {
			// The average of a former owner takes some reports to decay.
			if record := view.GetRegion(id); record != nil && record.OwnerStoreID == adapter.StoreID {
				flow.HotRegions = append(flow.HotRegions, HotRegion{direction.GetFlow(loads.regions[id]), record, loads.hotDegrees[direction][id]})
			}
		}
		slices.SortStableFunc(flow.HotRegions, func(a, b HotRegion) int { return cmp.Compare(b.Bytes, a.Bytes) })
		flows = append(flows, flow)
	}
	return flows
}
