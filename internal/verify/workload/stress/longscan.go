package stress

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

const (
	// survivorCount rows at each end of the table are not deleted.
	survivorCount      = 50
	rowsPerTransaction = 1000
	writerCount        = 16
	// slowScanDuration exceeds the 5 s life of a store transaction.
	slowScanDuration = 6 * time.Second
)

// LongScan deletes all rows of a table but the first and last few, and then
// scans it three times at once, while a writer updates the survivors: forwards
// and backwards over the deleted versions, and slowly at a timestamp before the deletion.
type LongScan struct {
	versionedTable
	survivorIDs                   []int64
	beforeDeletion, afterDeletion uint64
	releaseSnapshot               func()
}

// NewLongScan returns the workload on d.
func NewLongScan(e *dataset.Environment, d *dataset.Dataset, deletedRowCount int64) *LongScan {
	l := &LongScan{versionedTable: newVersionedTable(e, d, "scanned", deletedRowCount+2*survivorCount, table.MinRowSize)}
	for i := range int64(survivorCount) {
		l.survivorIDs = append(l.survivorIDs, 1+i, l.rowCount-i)
	}
	slices.Sort(l.survivorIDs)
	return l
}

// GetStreams returns the rows, marked as not to be imported: an import would
// split the table, and one request should pass as many versions as a region holds.
func (l *LongScan) GetStreams() []dataset.Stream {
	streams := l.versionedTable.GetStreams()
	streams[0].IsWrittenLater = true
	return streams
}

// Prepare inserts the rows and deletes them.
func (l *LongScan) Prepare(ctx context.Context) error {
	e, start := l.environment, time.Now()
	err := l.writeRows(ctx, 1, l.rowCount+1, func(t *frontend.Transaction, rowID int64) error {
		row := l.newRow(rowID, 0)
		return t.Set(l.EncodeKey(rowID), l.EncodeRow(nil, &row))
	})
	if err != nil {
		return err
	}
	if l.beforeDeletion, l.releaseSnapshot, err = dataset.HoldSnapshot(ctx, e.Pool[0]); err != nil {
		return err
	}
	err = l.writeRows(ctx, survivorCount+1, l.rowCount-survivorCount+1, func(t *frontend.Transaction, rowID int64) error {
		return t.Delete(l.EncodeKey(rowID))
	})
	if err != nil {
		return err
	}
	e.Printf("long-scan: inserted and deleted %d rows in %.1f s", l.rowCount-2*survivorCount, time.Since(start).Seconds())
	l.afterDeletion, err = e.Pool[0].GetTimestamp(ctx)
	return err
}

func (l *LongScan) writeRows(ctx context.Context, first, end int64, write func(*frontend.Transaction, int64) error) error {
	count := int((end - first + rowsPerTransaction - 1) / rowsPerTransaction)
	return runParallel(ctx, count, writerCount, func(ctx context.Context, index int) error {
		return dataset.Transact(ctx, l.environment.Pool.Get(index), func(t *frontend.Transaction) (err error) {
			start := first + int64(index)*rowsPerTransaction
			for rowID := start; err == nil && rowID < min(start+rowsPerTransaction, end); rowID++ {
				err = write(t, rowID)
			}
			return err
		})
	})
}

// Run performs the three scans.
func (l *LongScan) Run(ctx context.Context) error {
	e := l.environment
	var updateCount int64
	defer startObserver(ctx, e.Recorder, 20*time.Millisecond, func() error {
		updateCount++
		row := l.newRow(l.survivorIDs[updateCount*survivorCount/7%(2*survivorCount)], updateCount)
		return dataset.Transact(ctx, e.Pool[0], func(t *frontend.Transaction) error { return t.UpdateRow(&l.Table, &row) })
	})()
	var group errgroup.Group
	for name, scan := range map[string]func() error{
		"the forward scan":  func() error { return l.scanSurvivors(false) },
		"the backward scan": func() error { return l.scanSurvivors(true) },
		"the slow scan":     func() error { return l.scanSlowly(ctx) },
	} {
		group.Go(func() error {
			start := time.Now()
			e.Recorder.RecordTransaction(measure.Kind{Name: "scan"}, start, scan())
			e.Recorder.RecordSpan(name, start)
			return nil
		})
	}
	return group.Wait()
}

func (l *LongScan) scanSurvivors(isReverse bool) error {
	snapshot, keys := l.environment.Pool.Get(1).GetSnapshot(l.afterDeletion), l.GetRange()
	// The limit is one too many, so that a row that should be deleted shows.
	rows, err := snapshot.ScanRange(nil, keys, isReverse, len(l.survivorIDs)+1, l.DecodePair)
	if err != nil {
		return err
	}
	if isReverse {
		slices.Reverse(rows)
	}
	if !slices.EqualFunc(rows, l.survivorIDs, func(row table.Row, rowID int64) bool { return row == l.newRow(rowID, 0) }) {
		return measure.Violationf("scan at %d (reverse %v) returned %d rows that differ from the %d survivors at version 0",
			l.afterDeletion, isReverse, len(rows), len(l.survivorIDs))
	}
	return nil
}

func (l *LongScan) scanSlowly(ctx context.Context) error {
	snapshot, start := l.environment.Pool.Get(2).GetSnapshot(l.beforeDeletion), time.Now()
	var rows []table.Row
	for nextID := int64(1); nextID <= l.rowCount; nextID += int64(len(rows)) {
		if err := clock.Sleep(ctx, time.Until(start.Add(time.Duration(float64(slowScanDuration)*float64(nextID)/float64(l.rowCount))))); err != nil {
			return err
		}
		limit := int(min(l.rowCount-nextID+1, l.rowCount/10, 4096))
		var err error
		if rows, err = snapshot.ScanRows(ctx, rows[:0], &l.Table, nextID, limit); err != nil {
			return err
		}
		for i := range limit {
			if expected := l.newRow(nextID+int64(i), 0); i >= len(rows) || rows[i] != expected {
				return measure.Violationf("scan at %d from %s %d lacks row %v", l.beforeDeletion, l.Name, nextID, expected)
			}
		}
	}
	return nil
}

// Check verifies that only the survivors exist.
func (l *LongScan) Check(ctx context.Context) error {
	defer l.releaseSnapshot()
	timestamp, err := l.environment.Pool[0].GetTimestamp(ctx)
	if err != nil {
		return err
	}
	count, err := l.scanRows(ctx, timestamp, func(row table.Row) error {
		if _, ok := slices.BinarySearch(l.survivorIDs, row.ID); !ok {
			return measure.Violationf("scan at %d returned the deleted %s %d", timestamp, l.Name, row.ID)
		}
		return nil
	})
	if err == nil && count != int64(len(l.survivorIDs)) {
		return measure.Violationf("scan at %d returned %d rows of %s, expected %d", timestamp, count, l.Name, len(l.survivorIDs))
	}
	return err
}
