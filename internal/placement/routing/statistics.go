package routing

import (
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// minReportCount is the number of whole reports that describe a load well
	// enough to act on.
	minReportCount = 2
	// maxAveragedReports is the memory of the moving average of loads.
	maxAveragedReports = 4
	// negligibleLoad is the cost below which a region counts as idle.
	negligibleLoad = 0.1
)

// statistics is what the router has observed. It has one entry per region and
// per adapter, and a new leader rebuilds it from the adapters' reports.
type statistics struct {
	mutex     sync.Mutex
	startTime time.Time
	regions   map[uint64]regionStatistics
	stores    map[uint64]*storeStatistics
	// resized holds the regions with a size report that was not yet examined.
	resized map[uint64]struct{}
}

type regionStatistics struct {
	record *topology.Region
	// size is current only if its version is the record's.
	size topology.Size
	// boundsTime is when the router first saw the record's version.
	boundsTime time.Time
}

type storeStatistics struct {
	heartbeatTime         time.Time
	isUnreachable         bool
	ownedBytes, peerBytes int64
	loads                 storeLoads
}

// isFailing reports whether the last poll failed or heartbeats are missing.
func (s storeStatistics) isFailing(adapter *topology.Adapter) bool {
	return s.isUnreachable || time.Since(s.heartbeatTime) > adapter.LeaseDuration/2+2*detectionInterval
}

// storeLoads is a moving average. The maps are replaced, never modified.
type storeLoads struct {
	total       topology.Load
	utilization float64
	// queueShare is Report.QueueDelay as a share of maxQueueDelay, at most 1.
	queueShare float64
	// lastQueueShares holds its last two samples.
	lastQueueShares [2]float64
	regions         map[uint64]topology.Load
	hotDegrees      hotDegrees
	reportTime      time.Time
	// lastReported and lastRedirectRate come from the last report alone.
	lastReported     map[uint64]topology.Load
	lastRedirectRate float64
	// reportCount is -1 while the next report overlaps a move and must be ignored.
	reportCount int
}

func newStatistics() *statistics {
	return &statistics{
		startTime: time.Now(), regions: map[uint64]regionStatistics{}, stores: map[uint64]*storeStatistics{}, resized: map[uint64]struct{}{},
	}
}

// getStore returns the entry of storeID. The caller holds the mutex.
func (s *statistics) getStore(storeID uint64) *storeStatistics {
	if s.stores[storeID] == nil {
		s.stores[storeID] = &storeStatistics{heartbeatTime: s.startTime}
	}
	return s.stores[storeID]
}

func (s *statistics) updateStore(storeID uint64, update func(*storeStatistics)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(s.getStore(storeID))
}

func (s *statistics) copyStore(storeID uint64) storeStatistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return *s.getStore(storeID)
}

// getHeartbeatAge returns the time since a new heartbeat of storeID was seen.
func (s *statistics) getHeartbeatAge(storeID uint64) time.Duration {
	return time.Since(s.copyStore(storeID).heartbeatTime)
}

func (s *statistics) getLoads(storeID uint64) storeLoads { return s.copyStore(storeID).loads }

func (s *statistics) getStoreBytes(storeID uint64) (ownedBytes, peerBytes int64) {
	store := s.copyStore(storeID)
	return store.ownedBytes, store.peerBytes
}

func (s *statistics) getRegion(id uint64) regionStatistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.regions[id]
}

// putRegion replaces the entry of id, or deletes it if next has no record. The
// caller holds the mutex.
func (s *statistics) putRegion(id uint64, next regionStatistics) {
	s.addBytes(s.regions[id], -1)
	s.addBytes(next, 1)
	if s.regions[id] = next; next.record == nil {
		delete(s.regions, id)
		delete(s.resized, id)
	}
}

func (s *statistics) addBytes(entry regionStatistics, sign int64) {
	if entry.record != nil && entry.size.Bytes != 0 {
		s.getStore(entry.record.OwnerStoreID).ownedBytes += sign * entry.size.Bytes
		for _, peer := range entry.record.Peers {
			s.getStore(peer.StoreID).peerBytes += sign * entry.size.Bytes
		}
	}
}

// onRegionsChanged is the catalog's observer.
func (s *statistics) onRegionsChanged(view *topology.Topology, regionIDs []uint64) {
	regionCount.Set(float64(view.RegionCount()))
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range regionIDs {
		entry, record := s.regions[id], view.GetRegion(id)
		if record != nil && (entry.record == nil || entry.record.Version != record.Version) {
			entry.boundsTime = now
		}
		entry.record = record
		s.putRegion(id, entry)
	}
}

func (s *statistics) addReport(storeID uint64, report *topology.Report) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, size := range report.RegionSizes {
		if entry := s.regions[id]; entry.record != nil && entry.record.Version == size.Version {
			entry.size = size
			s.putRegion(id, entry)
			s.resized[id] = struct{}{}
		}
	}
	loads := &s.getStore(storeID).loads
	if loads.reportCount++; loads.reportCount == 0 {
		return
	}
	weight := 1 / float64(min(loads.reportCount, maxAveragedReports))
	averaged := make(map[uint64]topology.Load, len(report.RegionLoads))
	for id, load := range loads.regions {
		if load = load.Scale(1 - weight); load.Cost() >= negligibleLoad {
			averaged[id] = load
		}
	}
	for id, load := range report.RegionLoads {
		if load.Cost() > 0 {
			averaged[id] = averaged[id].Add(load.Scale(weight))
		}
	}
	loads.total, loads.regions = loads.total.Scale(1-weight).Add(report.TotalLoad.Scale(weight)), averaged
	loads.utilization, loads.lastReported = loads.utilization*(1-weight)+report.Utilization*weight, report.RegionLoads
	queueShare := min(report.QueueDelay.Seconds()/maxQueueDelay.Seconds(), 1)
	loads.queueShare = loads.queueShare*(1-weight) + queueShare*weight
	loads.lastQueueShares = [2]float64{loads.lastQueueShares[1], queueShare}
	loads.lastRedirectRate, loads.hotDegrees, loads.reportTime = report.RedirectRate, loads.hotDegrees.advance(averaged), time.Now()
}

// restartLoads makes the loads of the adapters unusable until they have been
// measured again.
func (s *statistics) restartLoads(storeIDs ...uint64) {
	for _, storeID := range storeIDs {
		s.updateStore(storeID, func(store *storeStatistics) { store.loads.reportCount = -1 })
	}
}

// listOversized returns up to limit regions whose current size exceeds maxBytes.
func (s *statistics) listOversized(maxBytes int64, limit int) []*topology.Region {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var oversized []*topology.Region
	for id := range s.resized {
		if len(oversized) == limit {
			break
		}
		delete(s.resized, id)
		if entry := s.regions[id]; entry.size.Version == entry.record.Version && entry.size.Bytes > maxBytes {
			oversized = append(oversized, entry.record)
		}
	}
	return oversized
}
