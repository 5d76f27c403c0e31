package safets

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// regionsPerInterval stretches the period of an adapter with more regions, so
	// that the cost stays constant.
	regionsPerInterval = 2000
	// regionsPerBurst spreads that cost over the period, so that it delays no command.
	regionsPerBurst = 100
	scanConcurrency = 8
	// maxPassCount bounds the passes over regions that changed during the previous pass.
	maxPassCount = 4
)

// Reporter computes and stores the safe timestamp of one adapter's regions.
type Reporter struct {
	Regions *ownership.Manager
	// GetTimestamp returns a fresh timestamp from placement.
	GetTimestamp func(context.Context) (uint64, error)
	// GetMinCommitTS returns the min_commit_ts that the pipelined transaction
	// startTS has broadcast, or 0.
	GetMinCommitTS func(startTS uint64) uint64
	// Interval is the period at which Report is called.
	Interval time.Duration

	// previous holds the results of the last round whose report was stored.
	previous  map[regionEpoch]uint64
	longScans longScanTable
}

// regionEpoch identifies a key range.
type regionEpoch struct {
	id, version uint64
}

func getEpoch(record *topology.Region) regionEpoch {
	return regionEpoch{record.ID, record.Version}
}

// Report scans the locks of all owned regions and stores the result. Calls must not overlap.
func (r *Reporter) Report(ctx context.Context) error {
	// The lease depends on the clock. Only the commit proves that no successor had taken a lock before now.
	db := r.Regions.GetIncarnationDB()
	now, err := r.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	results := make(map[regionEpoch]uint64, len(r.previous))
	for range maxPassCount {
		view, storeID := r.Regions.Topology(), r.Regions.StoreID()
		owned := view.ListOwnedRegions(storeID, nil, nil)
		if err = r.scanRegions(ctx, owned, now, results); errors.Is(err, engine.ErrRangeClosed) {
			continue
		} else if err != nil {
			break
		}
		spans := make([]topology.HeldSpan, len(owned))
		for index, record := range owned {
			spans[index] = topology.HeldSpan{StartKey: record.StartKey, EndKey: record.EndKey, SafeTS: results[getEpoch(record)]}
		}
		if err = topology.WriteSafeTSReport(ctx, db, storeID, topology.NewSafeTSReport(db.Limits(), view.Sequence(), now, spans)); err == nil {
			r.previous = results
		}
		break
	}
	return err
}

// scanRegions adds the records that results lacks. If some have changed, it scans
// the others and returns engine.ErrRangeClosed.
func (r *Reporter) scanRegions(ctx context.Context, records []*topology.Region, now uint64, results map[regionEpoch]uint64) (changeErr error) {
	missing := slices.DeleteFunc(slices.Clone(records), func(record *topology.Region) bool {
		_, isScanned := results[getEpoch(record)]
		return isScanned
	})
	for burst := range slices.Chunk(missing, regionsPerBurst) {
		if err := r.scanBurst(ctx, burst, now, results); errors.Is(err, engine.ErrRangeClosed) {
			changeErr = err
		} else if err != nil {
			return err
		}
		if len(burst) == regionsPerBurst {
			if err := clock.Sleep(ctx, r.Interval*regionsPerBurst/regionsPerInterval); err != nil {
				return err
			}
		}
	}
	return changeErr
}

func (r *Reporter) scanBurst(ctx context.Context, records []*topology.Region, now uint64, results map[regionEpoch]uint64) (err error) {
	var regions []*ownership.Region
	var ranges []*engine.Range
	current := r.Regions.Engine()
	for _, record := range records {
		if !r.Regions.IsReady() {
			return engine.ErrNotOwner
		}
		region, regionError := r.Regions.OpenRegion(ctx, record.ID)
		if regionError != nil || region.Record.Version != record.Version || region.Range.Engine() != current {
			err = engine.ErrRangeClosed
			continue
		}
		regions, ranges = append(regions, region), append(ranges, region.Range)
	}
	if len(ranges) > 0 {
		current.StartLoads(ranges)
	}
	bounds, scanErrors := make([]uint64, len(regions)), make([]error, len(regions))
	var scans errgroup.Group
	scans.SetLimit(scanConcurrency)
	for index, region := range regions {
		scans.Go(func() error {
			bounds[index], scanErrors[index] = r.scanRegion(ctx, region, now)
			return scanErrors[index]
		})
	}
	err = errors.Join(err, scans.Wait())
	for index, region := range regions {
		if scanErrors[index] == nil {
			results[getEpoch(region.Record)] = bounds[index]
		}
	}
	return err
}

// scanRegion returns a safe timestamp of the region. It leaves a region with
// longScanLockCount locks to RunLongScans, and returns the last result of that.
func (r *Reporter) scanRegion(ctx context.Context, region *ownership.Region, now uint64) (uint64, error) {
	epoch := getEpoch(region.Record)
	last := r.longScans.getResult(epoch)
	previous := max(r.previous[epoch], last.safeTS)
	if last.isLong {
		return previous, nil
	}
	result, err := r.scanLocks(ctx, region, previous, max(now, previous), longScanLockCount)
	if err == nil && result.isLong {
		r.longScans.setResult(epoch, result)
	} else if err == nil {
		r.longScans.deleteResult(epoch)
	}
	return result.safeTS, err
}

// scanLocks returns a safe timestamp of the region, at most now. It returns the known
// safe timestamp previous if the locks allow no advance or their count reaches lockLimit.
//
// A lock commits above its getLockBound. A later async or one-phase prewrite
// commits above max_ts, which the read raises to now, and a later two-phase commit
// takes its timestamp after its prewrite. A later owner starts from a later max_ts.
func (r *Reporter) scanLocks(ctx context.Context, region *ownership.Region, previous, now uint64, lockLimit int) (result scanResult, err error) {
	err = region.Range.Read(ctx, engine.ReadOptions{Timestamp: now}, func(snapshot mvcc.Snapshot) error {
		result = scanResult{safeTS: now}
		lockCount := 0
		return snapshot.ScanLocks(mvcc.ScanLocksOptions{}, func(_ []byte, lock *mvcc.Lock) bool {
			lockCount++
			result = scanResult{safeTS: min(result.safeTS, r.getLockBound(lock)), isLong: lockCount >= longScanLockCount}
			if result.safeTS <= previous || lockCount == lockLimit {
				result.safeTS = previous
				return false
			}
			return true
		})
	})
	if errors.Is(err, mvcc.ErrCorrupt) {
		// The bound of a lost lock is unknown, so it holds back its region, and no other.
		slog.Warn("the safe timestamp of a region cannot advance", "region_id", region.ID, "error", err)
		return scanResult{safeTS: previous}, nil
	}
	return result, err
}

// getLockBound returns a timestamp below that of any version that lock can become.
func (r *Reporter) getLockBound(lock *mvcc.Lock) uint64 {
	if lock.Type != mvcc.LockPut && lock.Type != mvcc.LockDelete {
		return math.MaxUint64
	}
	if lock.Generation > 0 {
		if minCommitTS := max(lock.MinCommitTS, r.GetMinCommitTS(lock.StartTS)); minCommitTS > lock.StartTS {
			return minCommitTS - 1
		}
	}
	return lock.StartTS
}
