package safets

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// readTimeout is the period at which client-go asks for the safe timestamp.
	readTimeout = 2 * time.Second
	// maxRecordAge is the time for which one store read serves all requests.
	maxRecordAge = 100 * time.Millisecond
)

// Reader answers with the safe timestamps of the regions of which an adapter is a peer.
type Reader struct {
	Regions *ownership.Manager

	reads singleflight.Group

	mutex    sync.Mutex
	records  topology.SafeTSRecords
	readTime time.Time
	// highest keeps a region's value from decreasing between a move and the new owner's report.
	highest map[regionEpoch]uint64
}

// ReadSafeTS returns the minimum over the regions that overlap the memcomparable
// keys, or 0 if the adapter is a peer of none.
func (r *Reader) ReadSafeTS(ctx context.Context, keys mvcc.Span) (safeTS uint64) {
	r.refreshRecords(ctx)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	view, storeID, isPeer := r.Regions.Topology(), r.Regions.StoreID(), false
	for region := range view.ScanRegions(keys.Start, keys.End) {
		if !region.HasPeer(storeID) {
			continue
		}
		if regionTS := r.getSafeTS(view, region); !isPeer || regionTS < safeTS {
			safeTS, isPeer = regionTS, true
		}
		if safeTS == r.records.ClusterSafeTS {
			break // No region has a lower one.
		}
	}
	return safeTS
}

// ReadRegionSafeTS returns the safe timestamp of a region, or 0 for an unknown one.
// It reads the store only if the known value is below expectedTS.
func (r *Reader) ReadRegionSafeTS(ctx context.Context, regionID, expectedTS uint64) uint64 {
	if safeTS := r.findSafeTS(regionID); safeTS >= expectedTS {
		return safeTS
	}
	r.refreshRecords(ctx)
	return r.findSafeTS(regionID)
}

func (r *Reader) findSafeTS(regionID uint64) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	view := r.Regions.Topology()
	if region := view.GetRegion(regionID); region != nil {
		return r.getSafeTS(view, region)
	}
	return 0
}

// getSafeTS requires r.mutex, and a view that was taken under it.
func (r *Reader) getSafeTS(view *topology.Topology, region *topology.Region) uint64 {
	if r.highest == nil {
		r.highest = map[regionEpoch]uint64{}
	} else if len(r.highest) > 2*view.RegionCount() {
		maps.DeleteFunc(r.highest, func(epoch regionEpoch, _ uint64) bool {
			current := view.GetRegion(epoch.id)
			return current == nil || current.Version != epoch.version
		})
	}
	safeTS := max(r.highest[getEpoch(region)], r.records.GetSafeTS(region))
	r.highest[getEpoch(region)] = safeTS
	return safeTS
}

// refreshRecords keeps the previous records after a failure, since their bounds stay true.
func (r *Reader) refreshRecords(ctx context.Context) {
	r.mutex.Lock()
	isRecent := time.Since(r.readTime) < maxRecordAge
	r.mutex.Unlock()
	if isRecent {
		return
	}
	select {
	case <-ctx.Done():
	case <-r.reads.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readTimeout)
		defer cancel()
		records, err := r.Regions.ReadSafeTSRecords(ctx)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.readTime = time.Now(); err == nil {
			r.records = records
		}
		return nil, nil
	}):
	}
}
