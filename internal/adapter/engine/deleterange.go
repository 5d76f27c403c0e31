package engine

import (
	"context"

	"github.com/parvane/kvbridge/internal/adapter/engine/groupcommit"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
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
	if span = e.format.ShortenSpan(span); span.IsEmpty() {
		return nil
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
	step := mvcc.Step(mvcc.ClearSpan(keyspace, span))
	e.foreground.Submit(groupcommit.Request{Step: step, Bytes: step.Size(), OnDone: func(version kv.Version, err error) {
		if w.err = err; err != nil {
			r.releaseFailed(w)
			return
		}
		e.versions.read.raise(version)
		r.release(w, func() {
			r.cacheEpoch = e.lastID.Add(1)
			if keyspace == mvcc.Transactional {
				r.locks.RemoveLocks(span)
			}
		})
	}})
	return r.waitForOutcome(w)
}
