package ownership

import (
	"iter"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// minPrefetchingRegionCount is the number of owned regions from which a first use
	// also loads the neighbors. Fewer regions load sooner each by itself, in parallel.
	minPrefetchingRegionCount = 512
	// On each side, a first use examines up to prefetchScanLength regions and opens
	// up to maxPrefetchCount. See journal/many-regions.md.
	prefetchScanLength = 128
	maxPrefetchCount   = 16
)

// prefetchNeighbors opens the unused owned regions near used, and loads them and
// used with one store read. It acts once for each opened region.
func (i *incarnation) prefetchNeighbors(used *Region) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	view := i.manager.Topology()
	if i.getOpenRegion(used.ID) != used || used.hasPrefetched || view.GetCounts(i.storeID).Owned < minPrefetchingRegionCount {
		return
	}
	used.hasPrefetched = true
	ranges := append(i.openUnusedRegions(view, view.ScanRegionsBefore(used.Record)), used.Range)
	ranges = append(ranges, i.openUnusedRegions(view, view.ScanRegions(used.Record.StartKey, nil))...)
	i.engine.StartLoads(ranges)
}

// openUnusedRegions opens those of the first records that a request could open
// now. The caller holds the mutex.
func (i *incarnation) openUnusedRegions(view *topology.Topology, records iter.Seq[*topology.Region]) []*engine.Range {
	var ranges []*engine.Range
	scannedCount := 0
	for record := range records {
		if record.OwnerStoreID == i.storeID && i.getOpenRegion(record.ID) == nil {
			if opened, _, err := i.openRecord(view, record); err == nil {
				ranges = append(ranges, opened.Range)
			}
		}
		if scannedCount++; scannedCount == prefetchScanLength || len(ranges) == maxPrefetchCount {
			break
		}
	}
	return ranges
}
