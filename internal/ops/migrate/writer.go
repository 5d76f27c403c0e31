package migrate

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	tikverr "github.com/tikv/client-go/v2/error"

	"github.com/parvane/kvbridge/internal/ops/admin"
)

// maxRenewalInterval is the period at which the service safe points advance.
const maxRenewalInterval = 10 * time.Second

var (
	// ErrSuperseded means that another process has taken the migration over or released it.
	ErrSuperseded = errors.New("another 'kvbridge migrate' command has taken over or released this migration")
	// ErrCutOver means that the target no longer takes the source's changes.
	ErrCutOver = errors.New("the migration to --to-pd was cut over; to return, exchange --from-pd and --to-pd")
)

// writer is the process that state.WriterID names.
type writer struct {
	*Migration
	id string
	// syncPoint is the value last stored in state.SyncPoint.
	syncPoint           atomic.Pointer[SyncPoint]
	keyCount, byteCount atomic.Int64
}

func (w *writer) checkOwnership(current *state) error {
	switch {
	case current.WriterID != w.id:
		return ErrSuperseded
	case current.IsCutOver:
		return ErrCutOver
	}
	return nil
}

func (w *writer) updateState(ctx context.Context, change func(*state)) error {
	return w.target.updateState(ctx, func(current *state) error {
		err := w.checkOwnership(current)
		change(current)
		return err
	})
}

// writeRows commits rows to the target in one transaction.
//
// The transaction starts before the ownership check. If a successor takes over
// after the check, its writes commit above this start timestamp, so a delayed
// commit from this process conflicts with them and cannot overwrite them.
func (w *writer) writeRows(ctx context.Context, rows []row) error {
	return w.target.retry(ctx, "write rows", func() error {
		transaction, err := w.target.store.Begin()
		if err != nil {
			return err
		}
		current, err := w.target.readState(ctx)
		if err == nil {
			err = w.checkOwnership(&current)
		}
		byteCount := 0
		for index := 0; index < len(rows) && err == nil; index++ {
			written := &rows[index]
			if byteCount += written.getSize(); written.isDeleted {
				err = transaction.Delete(written.key)
			} else if err = transaction.Set(written.key, written.value); err != nil {
				err = fmt.Errorf("key %s with a value of %d bytes: %w", admin.Key(written.key).Describe(), len(written.value), err)
			}
		}
		if err != nil {
			return permanentError{err}
		}
		transaction.SetEnable1PC(true)
		if err := transaction.Commit(ctx); tikverr.IsErrWriteConflict(err) {
			return errors.New("write conflict") // client-go's message has the row key, and retry logs it.
		} else if err != nil {
			return err
		}
		w.keyCount.Add(int64(len(rows)))
		w.byteCount.Add(int64(byteCount))
		return nil
	})
}

// storeSyncPoint records that the target now has the source's content at sourceTS.
func (w *writer) storeSyncPoint(ctx context.Context, sourceTS uint64, change func(*state)) error {
	// Collection could have hidden a row or a deletion from the reads since the last sync point.
	if err := w.source.checkRetained(ctx, w.syncPoint.Load().SourceTS); err != nil {
		return err
	}
	targetTS, err := w.target.getTimestamp(ctx)
	if err != nil {
		return err
	}
	point := SyncPoint{SourceTS: sourceTS, TargetTS: targetTS}
	if err := w.updateState(ctx, func(current *state) {
		current.SyncPoint = point
		change(current)
	}); err != nil {
		return err
	}
	w.syncPoint.Store(&point)
	return nil
}

// startRenewal renews the service safe points. They stay one period behind the
// sync point, so that compare can set its own at any sync point that it reads.
func (w *writer) startRenewal(ctx context.Context) (stop func()) {
	point := *w.syncPoint.Load()
	return startPeriodicTask(ctx, min(maxRenewalInterval, w.config.Retention/4), func(ctx context.Context) {
		if err := w.retainVersions(ctx, point); err != nil {
			// storeSyncPoint fails if this has lost anything.
			w.source.logFailure(ctx, "renew the service safe points", err)
		}
		point = *w.syncPoint.Load()
	})
}
