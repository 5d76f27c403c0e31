package safets

import (
	"context"
	"errors"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
)

const (
	// longScanLockCount is the number of locks from which a region is scanned outside
	// the report's round, so that it delays no other region.
	longScanLockCount = 16 << 10
	// longScanPauseFactor bounds the share of time in such scans to 1/(1+factor).
	longScanPauseFactor = 4
)

// scanResult is the outcome of one scan of a region's locks.
type scanResult struct {
	safeTS uint64
	// isLong means that the scan visited at least longScanLockCount locks.
	isLong bool
}

// longScanTable passes regions between Report and RunLongScans. The latter scans
// those whose last result is long, and the former all others.
type longScanTable struct {
	mutex   sync.Mutex
	results map[regionEpoch]scanResult
}

func (t *longScanTable) getResult(epoch regionEpoch) scanResult {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.results[epoch]
}

func (t *longScanTable) setResult(epoch regionEpoch, result scanResult) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.results == nil {
		t.results = map[regionEpoch]scanResult{}
	}
	t.results[epoch] = result
}

func (t *longScanTable) deleteResult(epoch regionEpoch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.results, epoch)
}

func (t *longScanTable) copyResults() map[regionEpoch]scanResult {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.results)
}

// RunLongScans scans the regions in which Report has found longScanLockCount locks,
// and then pauses. Calls must not overlap each other, but may overlap Report.
func (r *Reporter) RunLongScans(ctx context.Context) (err error) {
	var scanDuration time.Duration
	for epoch, last := range r.longScans.copyResults() {
		region, regionError := r.Regions.OpenRegion(ctx, epoch.id)
		if regionError != nil || getEpoch(region.Record) != epoch {
			r.longScans.deleteResult(epoch)
			continue
		} else if !last.isLong {
			continue
		}
		now, timestampErr := r.GetTimestamp(ctx)
		if timestampErr != nil {
			return timestampErr
		}
		startTime := time.Now()
		result, scanErr := r.scanLocks(ctx, region, last.safeTS, now, math.MaxInt)
		if scanErr == nil {
			// A later incarnation can report this result under its own fence.
			scanErr = region.Range.Engine().ReadFence(ctx)
		}
		if err = errors.Join(err, scanErr); scanErr == nil {
			r.longScans.setResult(epoch, result)
			scanDuration += time.Since(startTime)
		}
	}
	return errors.Join(err, clock.Sleep(ctx, longScanPauseFactor*scanDuration))
}
