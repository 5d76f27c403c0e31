package stress

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

const (
	// statementBytes is the size of one INSERT statement of the large transaction.
	// It is below TiKV's default limit of 8 MiB for one command.
	statementBytes = 7 << 20
	// maxUnflushedRowSize is the largest row that a pipelined transaction may leave
	// to client-go's own flushes. It fills a Flush request with 16 KiB of keys,
	// regardless of the size of their values, so larger rows would exceed the command limit.
	maxUnflushedRowSize = 8000
	// secondaryTimeout bounds the wait for client-go's background commit of the
	// secondary keys. It may give up during a fault, and readers then finish the commit.
	secondaryTimeout = time.Minute
)

// LargeTransactionConfig describes a LargeTransaction.
type LargeTransactionConfig struct {
	TotalBytes int64
	RowSize    int
	Mode       frontend.Mode
}

// LargeTransaction inserts many rows in one transaction, while an observer
// checks that they appear all at once, at the commit timestamp.
type LargeTransaction struct {
	versionedTable
	mode frontend.Mode

	commitTS    uint64
	commitError error
	// The observer saw no rows at lastAbsentTS, and all of its sample at firstPresentTS.
	lastAbsentTS, firstPresentTS uint64
	releaseSnapshot              func()
}

// NewLargeTransaction returns the workload on d.
func NewLargeTransaction(e *dataset.Environment, d *dataset.Dataset, config LargeTransactionConfig) *LargeTransaction {
	rowCount := (config.TotalBytes + int64(config.RowSize) - 1) / int64(config.RowSize)
	l := &LargeTransaction{versionedTable: newVersionedTable(e, d, "large", rowCount, config.RowSize), mode: config.Mode, firstPresentTS: math.MaxUint64}
	l.Incompressible = config.RowSize > wideRowSize // as freight's documents
	return l
}

// GetStreams returns the table's final rows, marked as not to be imported.
func (l *LargeTransaction) GetStreams() []dataset.Stream {
	streams := l.versionedTable.GetStreams()
	streams[0].IsWrittenLater = true
	return streams
}

// Prepare keeps the time before the commit readable until Check ends.
func (l *LargeTransaction) Prepare(ctx context.Context) (err error) {
	_, l.releaseSnapshot, err = dataset.HoldSnapshot(ctx, l.environment.Pool[0])
	return err
}

// Run commits the transaction and waits until its locks are gone.
func (l *LargeTransaction) Run(ctx context.Context) error {
	e := l.environment
	e.Printf("large-transaction: inserting %d rows of %d bytes", l.rowCount, l.rowSize)
	defer startObserver(ctx, e.Recorder, 50*time.Millisecond, func() error { return l.observe(ctx) })()
	start := time.Now()
	var commitStart time.Time
	l.commitTS, l.commitError = e.Pool[0].Execute(ctx, l.mode, func(t *frontend.Transaction) error {
		err := l.insertRows(ctx, t)
		e.Recorder.RecordSpan("the statements", start)
		commitStart = time.Now()
		return err
	})
	e.Recorder.RecordTransaction(measure.Kind{Name: "insert", IsWrite: true}, start, l.commitError)
	if l.commitError != nil {
		return nil
	}
	e.Recorder.RecordSpan("the commit", commitStart)
	defer e.Recorder.RecordSpan("the secondary keys", time.Now())
	_, err := l.waitUntilUnlocked(ctx, secondaryTimeout)
	return err
}

func (l *LargeTransaction) insertRows(ctx context.Context, t *frontend.Transaction) error {
	rowsPerStatement := max(1, statementBytes/l.rowSize)
	var rows []table.Row
	for rowID := int64(1); rowID <= l.rowCount; rowID++ {
		if rows = append(rows, l.newRow(rowID, 0)); len(rows) == rowsPerStatement || rowID == l.rowCount {
			if err := t.InsertRows(ctx, &l.Table, rows); err != nil {
				return err
			}
			rows = rows[:0]
			if l.mode == frontend.Pipelined && l.rowSize > maxUnflushedRowSize {
				if _, err := t.GetMemBuffer().Flush(true); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// observe reads the first, the last and a random row in one snapshot, until it has seen them.
func (l *LargeTransaction) observe(ctx context.Context) error {
	if l.firstPresentTS != math.MaxUint64 {
		return nil
	}
	snapshot, err := l.environment.Pool.Get(1).BeginSnapshot(ctx)
	if err != nil {
		return err
	}
	keys := [][]byte{l.EncodeKey(1), l.EncodeKey(l.rowCount), l.EncodeKey(1 + rand.Int64N(l.rowCount))}
	values, err := snapshot.BatchGet(ctx, keys)
	if err != nil {
		return err
	}
	if len(values) == 0 {
		l.lastAbsentTS = snapshot.Timestamp
		return nil
	}
	l.firstPresentTS = snapshot.Timestamp
	for _, key := range keys {
		if _, ok := values[string(key)]; !ok {
			return measure.Violationf("read at %d saw part of the large transaction: key %x is missing", snapshot.Timestamp, key)
		}
	}
	return nil
}

// Check verifies that the transaction took effect entirely or not at all, as its front end was told.
func (l *LargeTransaction) Check(ctx context.Context) error {
	defer l.releaseSnapshot()
	checkRow := func(row table.Row) error { return l.checkVersion(row, 0) }
	if l.commitError != nil {
		return l.checkUnacknowledged(ctx, checkRow)
	}
	if l.lastAbsentTS >= l.commitTS || l.firstPresentTS < l.commitTS {
		return measure.Violationf("the large transaction has commit_ts %d, but was absent at %d and present at %d", l.commitTS, l.lastAbsentTS, l.firstPresentTS)
	}
	_, err := l.scanRows(ctx, l.commitTS-1, func(row table.Row) error {
		return measure.Violationf("%s %d is visible before commit_ts %d", l.Name, row.ID, l.commitTS)
	})
	if err != nil {
		return err
	}
	// A read needs a timestamp that PD has passed, and an async commit's may be one ahead.
	if _, err := l.environment.Pool[0].GetTimestamp(ctx); err != nil {
		return err
	}
	return l.checkAllRowsAt(ctx, l.commitTS, checkRow)
}

func (l *LargeTransaction) checkUnacknowledged(ctx context.Context, checkRow func(table.Row) error) error {
	timestamp, err := l.environment.Pool[0].GetTimestamp(ctx)
	if err != nil {
		return err
	}
	count, err := l.scanRows(ctx, timestamp, checkRow)
	if err == nil && count != 0 && (count != l.rowCount || !frontend.IsUndetermined(l.commitError)) {
		return measure.Violationf("%d of %d rows exist, but the transaction returned: %v", count, l.rowCount, l.commitError)
	}
	return err
}
