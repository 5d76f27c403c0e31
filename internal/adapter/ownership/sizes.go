package ownership

import (
	"context"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// estimateInterval bounds the rate of size estimates: that of each adapter
	// for written regions, and that of the whole cluster for the others.
	estimateInterval = 10 * time.Millisecond
	estimateTimeout  = 5 * time.Second
	// recheckInterval is the period at which one random region is estimated
	// again, so that one that shrinks through garbage collection is noticed.
	recheckInterval = 5 * time.Second
	// A region is estimated again after writes of 1/sizeCheckDivisor of its
	// size, and at least minSizeCheckBytes.
	sizeCheckDivisor  = 16
	minSizeCheckBytes = 64 << 10
)

// sizeTable holds a size estimate for each owned region. The monitor's mutex guards it.
type sizeTable struct {
	entries map[uint64]sizeEntry
	// written and stale hold the regions to estimate: those that grew, and
	// those that were acquired, split or merged.
	written, stale idSet
	// unreported holds the estimates that the placement leader lacks.
	unreported idSet
}

type idSet = map[uint64]struct{}

type sizeEntry struct {
	// size.Version is 0 before the first estimate.
	size                 topology.Size
	writtenSinceEstimate int64
}

func newSizeTable() sizeTable {
	return sizeTable{entries: map[uint64]sizeEntry{}, written: idSet{}, stale: idSet{}, unreported: idSet{}}
}

func (t *sizeTable) addWrittenBytes(id uint64, byteCount int64) {
	if entry, isOwned := t.entries[id]; isOwned && byteCount > 0 {
		entry.writtenSinceEstimate += byteCount
		t.entries[id] = entry
		if entry.writtenSinceEstimate >= max(entry.size.Bytes/sizeCheckDivisor, minSizeCheckBytes) {
			t.written[id] = struct{}{}
		}
	}
}

func (t *sizeTable) markOneStale() {
	for id := range t.entries {
		t.stale[id] = struct{}{}
		return
	}
}

func (t *sizeTable) markAllUnreported() {
	for id, entry := range t.entries {
		if entry.size.Version != 0 {
			t.unreported[id] = struct{}{}
		}
	}
}

func (t *sizeTable) takeUnreported(limit int) map[uint64]topology.Size {
	sizes := map[uint64]topology.Size{}
	for id := range t.unreported {
		if len(sizes) == limit {
			break
		}
		sizes[id] = t.entries[id].size
		delete(t.unreported, id)
	}
	return sizes
}

// onRegionsChanged is the catalog's observer.
func (m *monitor) onRegionsChanged(view *topology.Topology, regionIDs []uint64) {
	adapter := view.FindAdapter(m.manager.config.Address)
	m.update(func() {
		for _, id := range regionIDs {
			record := view.GetRegion(id)
			if record == nil || adapter == nil || record.OwnerStoreID != adapter.StoreID {
				delete(m.sizes.entries, id)
				delete(m.sizes.written, id)
				delete(m.sizes.stale, id)
				delete(m.sizes.unreported, id)
			} else if entry := m.sizes.entries[id]; entry.size.Version != record.Version {
				m.sizes.entries[id], m.sizes.stale[id] = entry, struct{}{}
			}
		}
	})
}

func (m *monitor) runSizeRechecks(ctx context.Context) {
	for clock.Sleep(ctx, recheckInterval) == nil {
		m.update(m.sizes.markOneStale)
	}
}

func (m *monitor) runWrittenEstimates(ctx context.Context) {
	m.runEstimates(ctx, m.sizes.written, func() int { return 1 })
}

func (m *monitor) runStaleEstimates(ctx context.Context) {
	m.runEstimates(ctx, m.sizes.stale, func() int { return m.manager.Topology().AdapterCount() })
}

// runEstimates takes one region from queue every getIntervalCount estimate intervals.
func (m *monitor) runEstimates(ctx context.Context, queue idSet, getIntervalCount func() int) {
	for clock.Sleep(ctx, time.Duration(getIntervalCount())*estimateInterval) == nil {
		var record *topology.Region
		err := m.waitUntil(ctx, func() bool {
			for id := range queue {
				delete(queue, id)
				if record = m.manager.Topology().GetRegion(id); record != nil {
					return true
				}
			}
			return false
		})
		if err == nil {
			m.estimateSize(ctx, record)
		}
	}
}

func (m *monitor) estimateSize(ctx context.Context, record *topology.Region) {
	ctx, cancel := context.WithTimeout(ctx, estimateTimeout)
	defer cancel()
	bounds, err := mvcc.NewBounds(record.StartKey, record.EndKey)
	if err != nil {
		return
	}
	var loggedBytes int64
	if opened := m.manager.current.Load().getOpenRegion(record.ID); opened != nil {
		loggedBytes = opened.Range.GetLoggedBytes()
	}
	byteCount, err := mvcc.EstimateSize(ctx, m.manager.config.DB, bounds)
	byteCount += loggedBytes
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous, isOwned := m.sizes.entries[record.ID]
	switch size := (topology.Size{Version: record.Version, Bytes: byteCount}); {
	case !isOwned:
	case err != nil:
		m.sizes.stale[record.ID] = struct{}{}
	default:
		m.sizes.entries[record.ID] = sizeEntry{size: size}
		if size != previous.size {
			m.sizes.unreported[record.ID] = struct{}{}
		}
	}
}
