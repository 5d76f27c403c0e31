package ownership

import (
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// safeTSLifetimePerRegion is how long each open region extends the reuse of the
// minimum over all keys. Every client polls it, and this keeps the cost of
// computing it below 1% of a core for any number of clients and regions.
const safeTSLifetimePerRegion = 200 * time.Microsecond

type safeTSCache struct {
	mutex  sync.Mutex
	safeTS uint64
	expiry time.Time
}

// GetMinSafeTS returns the least non-zero safe timestamp of the open regions that
// overlap the memcomparable keys, or 0. For all keys it can be an earlier result.
func (m *Manager) GetMinSafeTS(keys mvcc.Span) uint64 {
	current := m.current.Load()
	if len(keys.Start) > 0 || len(keys.End) > 0 {
		safeTS, _ := current.computeMinSafeTS(func(opened *Region) bool {
			return !keys.Intersect(mvcc.Span{Start: opened.Record.StartKey, End: opened.Record.EndKey}).IsEmpty()
		})
		return safeTS
	}
	cache := &current.safeTSCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if !time.Now().Before(cache.expiry) {
		safeTS, regionCount := current.computeMinSafeTS(func(*Region) bool { return true })
		cache.safeTS, cache.expiry = safeTS, time.Now().Add(time.Duration(regionCount)*safeTSLifetimePerRegion)
	}
	return cache.safeTS
}

func (i *incarnation) computeMinSafeTS(isSelected func(*Region) bool) (minimum uint64, regionCount int) {
	// A region that no command has opened has no safe timestamp yet.
	for opened := range i.openRegions.all() {
		if !isSelected(opened) {
			continue
		}
		if safeTS := opened.Range.GetSafeTS(); safeTS != 0 && (minimum == 0 || safeTS < minimum) {
			minimum = safeTS
		}
		regionCount++
	}
	return minimum, regionCount
}
