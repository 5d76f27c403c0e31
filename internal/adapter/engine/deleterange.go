package engine

import (
	"cmp"
	"context"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// DeleteRange atomically removes the locks, records and values of the keys in
// [start, end), clipped to the region. An empty end is the region's end. The
// store work does not depend on the amount of data.
func (r *Range) DeleteRange(ctx context.Context, keyspace mvcc.Keyspace, start, end []byte) error {
	if err := r.Load(ctx); err != nil {
		return err
	}
	e := r.engine
	if err := e.checkLease(); err != nil {
		return err
	}
	span := r.bounds.GetSpan(keyspace).Intersect(mvcc.Span{Start: start, End: end})
	if span = e.format.Load().ShortenSpan(span); span.IsEmpty() {
		return nil
	}
	if err := r.Checkpoint(ctx); err != nil {
		return err
	}
	r.mutex.Lock()
	w, err := r.admitExclusive()
	r.mutex.Unlock()
	if err != nil {
		return err
	}
	if err := r.acquire(ctx, w); err != nil {
		return err
	}
	w.isCommitting.Store(true)
	go func() {
		finished := r.lastDeletion.Load()
		// Afterwards neither a checkpoint nor a replay can bring a deleted key back.
		if w.err = cmp.Or(r.stream.waitUntilSettled(e.lifetime), r.stream.flush()); w.err == nil {
			finished = r.announceDeletion(keyspace, span)
			w.err = r.stream.commitStep(e.foreground, mvcc.ClearSpan(keyspace, span), true)
		}
		if w.err != nil {
			r.lastDeletion.Store(finished)
			r.releaseFailed(w)
			return
		}
		r.release(w, func() {
			r.cacheEpoch = e.lastID.Add(1)
			r.lastDeletion.Store(finished)
			if keyspace == mvcc.Transactional {
				r.locks.RemoveLocks(span)
			}
		})
	}()
	return r.waitForOutcome(w)
}

// IsSpanEmpty reports whether no transactional key of span has a lock or a record. Like
// the commit of a deletion, a true result rests on the fence and not only on the lease.
func (r *Range) IsSpanEmpty(ctx context.Context, span mvcc.Span) (isEmpty bool, err error) {
	err = r.Read(ctx, ReadOptions{Timestamp: mvcc.MaxTimestamp, KeepMaxTS: true, RequiresOpenRange: true}, func(snapshot mvcc.Snapshot) error {
		row, err := snapshot.Scan(mvcc.ScanOptions{Start: span.Start, End: span.End, Timestamp: mvcc.MaxTimestamp, ExpectedRowCount: 1, KeyOnly: true}).Next()
		isEmpty = row == nil
		return err
	})
	if err == nil && isEmpty {
		err = r.engine.refreshVersion(ctx)
	}
	return isEmpty && err == nil, err
}
