package stress

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/kv"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

const (
	holderCount    = 32
	locksPerHolder = 8
)

// LongLocks holds pessimistic locks, kept alive by client-go's heartbeats, and
// then commits. Meanwhile a contender checks that the rows stay locked and unchanged.
// Holder h has the rows whose id is h modulo holderCount, so splits separate its locks.
type LongLocks struct {
	versionedTable
	holdTime time.Duration
	results  [holderCount]error
}

// NewLongLocks returns the workload on d.
func NewLongLocks(e *dataset.Environment, d *dataset.Dataset, holdTime time.Duration) *LongLocks {
	return &LongLocks{versionedTable: newVersionedTable(e, d, "locked", holderCount*locksPerHolder, smallRowSize), holdTime: holdTime}
}

// Prepare has nothing to do.
func (l *LongLocks) Prepare(context.Context) error { return nil }

// Run locks all rows, holds them and commits.
func (l *LongLocks) Run(ctx context.Context) error {
	e := l.environment
	var locking, holders sync.WaitGroup
	var lockErrors [holderCount]error
	mayCommit := make(chan struct{})
	locking.Add(holderCount)
	for holder := range holderCount {
		holders.Go(func() {
			start, markLocked := time.Now(), sync.OnceFunc(locking.Done)
			lockErrors[holder] = errors.New("the transaction did not start")
			_, l.results[holder] = e.Pool.Get(holder).Execute(ctx, frontend.Pessimistic, func(t *frontend.Transaction) error {
				lockErrors[holder] = l.updateRows(ctx, t, holder)
				markLocked()
				<-mayCommit
				return lockErrors[holder]
			})
			markLocked()
			e.Recorder.RecordTransaction(measure.Kind{Name: "hold", IsWrite: true}, start, l.results[holder])
		})
	}
	locking.Wait()
	var err error
	if errors.Join(lockErrors[:]...) == nil {
		e.Printf("long-locks: holding %d locks for %v", l.rowCount, l.holdTime)
		start, probeCount := time.Now(), 0
		stop := startObserver(ctx, e.Recorder, 50*time.Millisecond, func() error {
			probeCount++
			return l.probeRow(ctx, e.Pool.Get(probeCount), 1+rand.Int64N(l.rowCount))
		})
		err = clock.Sleep(ctx, l.holdTime)
		stop()
		e.Recorder.RecordSpan("holding the locks", start)
		e.Recorder.SetFigure("lock_probes", float64(probeCount))
	}
	close(mayCommit)
	holders.Wait()
	return err
}

func (l *LongLocks) updateRows(ctx context.Context, t *frontend.Transaction, holder int) error {
	for rowID := int64(holder + 1); rowID <= l.rowCount; rowID += holderCount {
		row, err := t.LockRow(ctx, &l.Table, rowID)
		if err != nil {
			return err
		}
		row.Columns[columnVersion]++
		if err := t.UpdateRow(&l.Table, &row); err != nil {
			return err
		}
	}
	return nil
}

// probeRow reads a held row and tries to lock it without waiting. client-go
// checks the holder's status first, and would roll back an expired one.
func (l *LongLocks) probeRow(ctx context.Context, f *frontend.Frontend, rowID int64) error {
	t, err := f.Begin(ctx, frontend.PessimisticUnfair)
	if err != nil {
		return err
	}
	defer func() { _ = t.Rollback() }() // a lock that is left behind expires
	row, err := f.GetSnapshot(t.StartTS()).GetRow(ctx, &l.Table, rowID)
	if err != nil {
		return err
	}
	if err := l.checkVersion(row, 0); err != nil {
		return err
	}
	switch err := t.LockKeys(ctx, kv.NewLockCtx(t.StartTS(), kv.LockNoWait, time.Now()), l.EncodeKey(rowID)); {
	case err == nil:
		return measure.Violationf("start_ts %d locked %s %d, which a live transaction holds", t.StartTS(), l.Name, rowID)
	case errors.Is(err, tikverr.ErrLockAcquireFailAndNoWaitSet):
		return nil
	default:
		return err
	}
}

// Check verifies that each holder updated all of its rows or none, as it was told.
func (l *LongLocks) Check(ctx context.Context) error {
	var versions [holderCount * locksPerHolder]int64
	err := l.checkAllRows(ctx, func(row table.Row) error {
		versions[row.ID-1] = row.Columns[columnVersion]
		return nil
	})
	for i := 0; err == nil && i < len(versions); i++ {
		holder := i % holderCount
		var expected int64
		if result := l.results[holder]; result == nil {
			expected = 1
		} else if frontend.IsUndetermined(result) {
			expected = versions[holder]
		}
		if versions[i] != expected {
			err = measure.Violationf("%s %d has version %d, expected %d: its transaction returned %v", l.Name, i+1, versions[i], expected, l.results[holder])
		}
	}
	return err
}
