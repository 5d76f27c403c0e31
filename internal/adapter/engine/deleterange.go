package engine

import (
	"cmp"
	"context"
	"errors"

	"github.com/parvane/kvbridge/internal/adapter/engine/latch"
	"github.com/parvane/kvbridge/internal/adapter/engine/writelog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// DeleteRange atomically removes the locks, records and values of the keys in
// [start, end), clipped to the region. An empty end is the region's end. The
// store work does not depend on the amount of data.
func (r *Range) DeleteRange(ctx context.Context, keyspace mvcc.Keyspace, start, end []byte) error {
	for attempt := 1; ; attempt++ {
		if err := r.attemptDeletion(ctx, keyspace, start, end, attempt < maxPreloadCount); !errors.Is(err, ErrNeedsPreload) {
			return err
		}
	}
}

func (r *Range) attemptDeletion(ctx context.Context, keyspace mvcc.Keyspace, start, end []byte, canPreload bool) error {
	if err := r.Load(ctx); err != nil {
		return err
	}
	e := r.engine
	if err := e.store.CheckLease(); err != nil {
		return err
	}
	span := r.bounds.GetSpan(keyspace).Intersect(mvcc.Span{Start: start, End: end})
	if span = e.format.Load().ShortenSpan(span); span.IsEmpty() {
		return nil
	}
	if keyspace == mvcc.Transactional {
		if err := r.preloadObservedValues(ctx, span); err != nil {
			return err
		}
	}
	if err := r.Checkpoint(ctx); err != nil {
		return err
	}
	// The segments at the bounds are rewritten while the other commands still run.
	cutKeys := writelog.ListBounds(mvcc.PackableRanges(keyspace, span))
	if err := r.runWithoutLatches(ctx, func() error { return r.log.CutSegments(cutKeys...) }); err != nil {
		return err
	}
	r.mutex.Lock()
	request, err := r.requestAllLatches()
	r.mutex.Unlock()
	if err != nil {
		return err
	}
	if gate := r.findSpanGate(keyspace, span); gate != nil {
		r.abandonLatches(request)
		if err := r.waitForGate(ctx, gate); err != nil {
			return err
		}
		return r.DeleteRange(ctx, keyspace, start, end)
	}
	if err = r.waitForLatches(ctx, request); err == nil && keyspace == mvcc.Transactional {
		err = r.notifyObserversOfDeletion(ctx, span, canPreload)
	}
	if err != nil {
		r.abandonLatches(request)
		return err
	}
	request.MarkCommitting()
	go r.commitDeletion(request, keyspace, span)
	return e.store.WaitForCommit(&request.Outcome)
}

// commitDeletion runs under the latches of all keys, and releases them. It is the only change
// of a span that bypasses the log, and so updates every copy of the span in memory.
func (r *Range) commitDeletion(request *latch.Request, keyspace mvcc.Keyspace, span mvcc.Span) {
	e, finished := r.engine, r.lastDeletion.Load()
	// Afterwards neither a checkpoint nor a replay can bring a deleted key back.
	err := cmp.Or(r.log.WaitUntilSettled(e.store.Lifetime), r.log.Flush())
	if err == nil {
		finished = r.announceDeletion(keyspace, span)
		err = r.log.ClearSpan(keyspace, span)
	}
	r.releaseLatches(request, err, func() {
		if err == nil {
			r.tables.PublishDeletion()
		}
		if err == nil && keyspace == mvcc.Transactional {
			r.locks.RemoveLocks(span)
		}
		r.lastDeletion.Store(finished)
	})
}

// IsSpanEmpty reports whether no transactional key of span has a lock or a record. The result rests
// only on the lease, so Engine.ReadFence must follow where it replaces the commit of a deletion.
func (r *Range) IsSpanEmpty(ctx context.Context, span mvcc.Span) (isEmpty bool, err error) {
	err = r.Read(ctx, ReadOptions{Timestamp: mvcc.MaxTimestamp, KeepMaxTS: true, RequiresOpenRange: true}, func(snapshot mvcc.Snapshot) error {
		row, err := snapshot.Scan(mvcc.ScanOptions{Start: span.Start, End: span.End, Timestamp: mvcc.MaxTimestamp, ExpectedRowCount: 1, KeyOnly: true}).Next()
		isEmpty = row == nil
		return err
	})
	return isEmpty && err == nil, err
}
