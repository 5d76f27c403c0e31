// Package stress holds the workloads that exercise the limits of the store:
// wide rows, hot rows, large and long transactions, lock storms and long scans.
// Each checks its own answers and can run beside the freight workload.
package stress

import (
	"context"
	"time"

	"github.com/tikv/client-go/v2/tikv"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

// Columns of the workloads' tables.
const (
	// columnVersion counts the updates of a row.
	columnVersion = iota
	// columnWriterID is the ledger id of the last update, where a ledger is kept.
	columnWriterID
	columnCount
)

const (
	smallRowSize = 100

	backoffMilliseconds = 20000
	lockPollInterval    = 100 * time.Millisecond
)

// versionedTable is a table whose rows 1 to rowCount have equal sizes and start at version 0.
type versionedTable struct {
	table.Table
	environment *dataset.Environment
	rowCount    int64
	rowSize     int
}

func newVersionedTable(e *dataset.Environment, d *dataset.Dataset, name string, rowCount int64, rowSize int) versionedTable {
	return versionedTable{
		Table:       table.Table{Name: name, ID: d.FirstTableID, ColumnCount: columnCount},
		environment: e, rowCount: rowCount, rowSize: rowSize,
	}
}

func (v *versionedTable) newRow(rowID, version int64) table.Row {
	row := table.Row{ID: rowID, Size: v.rowSize}
	row.Columns[columnVersion] = version
	return row
}

// GetStreams returns the initial rows.
func (v *versionedTable) GetStreams() []dataset.Stream {
	return []dataset.Stream{dataset.NewRowStream(&v.Table, v.rowCount, v.rowSize, func(rowID int64) table.Row { return v.newRow(rowID, 0) })}
}

// scanRows verifies and visits all rows at timestamp, concurrently, and returns their number.
func (v *versionedTable) scanRows(ctx context.Context, timestamp uint64, visit func(table.Row) error) (int64, error) {
	return dataset.Scan(ctx, v.environment, timestamp, dataset.ScanTask{Range: v.GetRange(), EntrySize: v.rowSize,
		Visit: func(_ int, key, value []byte) error {
			row, err := v.DecodePair(key, value)
			if err != nil {
				return measure.Violationf("scan at %d: %v", timestamp, err)
			}
			if row.ID < 1 || row.ID > v.rowCount {
				return measure.Violationf("scan at %d returned %s %d, expected ids 1 to %d", timestamp, v.Name, row.ID, v.rowCount)
			}
			return visit(row)
		}})
}

// checkAllRows is scanRows at a fresh timestamp, and requires that no row is missing.
func (v *versionedTable) checkAllRows(ctx context.Context, visit func(table.Row) error) error {
	timestamp, release, err := dataset.HoldSnapshot(ctx, v.environment.Pool[0])
	if err != nil {
		return err
	}
	defer release()
	return v.checkAllRowsAt(ctx, timestamp, visit)
}

func (v *versionedTable) checkAllRowsAt(ctx context.Context, timestamp uint64, visit func(table.Row) error) error {
	count, err := v.scanRows(ctx, timestamp, visit)
	if err == nil && count != v.rowCount {
		return measure.Violationf("scan at %d returned %d rows of %s, expected %d", timestamp, count, v.Name, v.rowCount)
	}
	return err
}

func (v *versionedTable) checkVersion(row table.Row, version int64) error {
	if row != v.newRow(row.ID, version) {
		return measure.Violationf("%s %d is %v, expected version %d", v.Name, row.ID, row, version)
	}
	return nil
}

// waitUntilUnlocked polls until the table has no lock, and reports false after timeout. It resolves nothing.
func (v *versionedTable) waitUntilUnlocked(ctx context.Context, timeout time.Duration) (bool, error) {
	f, keys, deadline := v.environment.Pool[0], v.GetRange(), time.Now().Add(timeout)
	for key := keys.Start; len(key) > 0 && string(key) < string(keys.End); {
		var lockKey, regionEnd []byte
		err := frontend.Retry(ctx, func() (err error) {
			lockKey, regionEnd, err = findFirstLock(ctx, f, key)
			return err
		})
		switch {
		case err != nil:
			return false, err
		case lockKey == nil || string(lockKey) >= string(keys.End):
			key = regionEnd
		case time.Now().After(deadline):
			return false, nil
		default:
			if err := clock.Sleep(ctx, lockPollInterval); err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

// findFirstLock returns the first locked key from start to the end of its region, or nil.
func findFirstLock(ctx context.Context, f *frontend.Frontend, start []byte) (lockKey, regionEnd []byte, err error) {
	timestamp, err := f.GetTimestamp(ctx)
	if err != nil {
		return nil, nil, err
	}
	locks, location, err := tikv.NewRegionLockResolver("kvbridge-load", f.Store).
		ScanLocksInOneRegion(tikv.NewBackofferWithVars(ctx, backoffMilliseconds, nil), start, timestamp, 1)
	if err != nil {
		return nil, nil, err
	}
	if len(locks) > 0 {
		lockKey = locks[0].Key
	}
	return lockKey, location.EndKey, nil
}

// runParallel calls task for 0 to count-1, at most limit at a time, and returns the first error.
func runParallel(ctx context.Context, count, limit int, task func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return task(groupContext, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// startObserver calls observe every interval, and records its errors, until the returned function is called.
func startObserver(ctx context.Context, recorder *measure.Recorder, interval time.Duration, observe func() error) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for clock.Sleep(ctx, interval) == nil {
			recorder.RecordFailure(observe())
		}
	}()
	return func() { cancel(); <-stopped }
}
