package fencedstore

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine/future"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// RefreshVersion raises Versions to one taken after the call, at which it has read the fence.
// Concurrent calls share one store read.
func (s *Store) RefreshVersion(ctx context.Context) error {
	return s.WaitForResult(ctx, s.StartRefresh())
}

// StartRefresh is RefreshVersion without the wait. Events.Poll resolves the result.
func (s *Store) StartRefresh() *future.Future {
	for {
		if outcome := s.refresher.next.Load(); outcome != nil {
			return outcome
		}
		if outcome := new(future.Future); s.refresher.next.CompareAndSwap(nil, outcome) {
			s.Events.Wake()
			return outcome
		}
	}
}

// refresher is the eventqueue.Source that reads the fence, one read at a time.
type refresher struct {
	store *Store
	// next has not started yet, so a caller that joins it gets a version taken after its call.
	next atomic.Pointer[future.Future]
	// current belongs to the driver of Store.Events.
	current *future.Future
}

// Poll implements eventqueue.Source.
func (*refresher) Poll() {}

// Park implements eventqueue.Source.
func (r *refresher) Park() bool {
	return r.current != nil || r.next.Load() == nil
}

// Flush implements eventqueue.Source.
func (r *refresher) Flush(time.Time) (deadline time.Time) {
	if r.Park() {
		return deadline
	}
	r.current = r.next.Swap(nil)
	s, ctx := r.store, r.store.GetReadContext()
	kv.StartGetReadVersion(ctx, s.DB, s.Events, kv.PriorityImmediate, func(version kv.Version, err error) {
		if err != nil {
			r.finishAttempt(ctx, 0, nil, err)
			return
		}
		s.StartRead(ctx, version, []kv.Query{s.MakeFenceQuery()}, func(results []kv.Result, err error) { r.finishAttempt(ctx, version, results, err) })
	})
	return deadline
}

// finishAttempt leaves the retries to ReadFresh.
func (r *refresher) finishAttempt(ctx context.Context, version kv.Version, results []kv.Result, err error) {
	s := r.store
	if kv.IsRetryable(err) {
		go func() {
			version, results, err := s.ReadFresh(ctx, s.MakeFenceQuery())
			s.Events.Post(func() { r.finishAttempt(ctx, version, results, err) })
		}()
		return
	}
	if err == nil {
		err = s.VerifyFence(version, results[0])
	} else {
		err = s.TranslateReadError(err)
	}
	r.current.Resolve(err)
	r.current = nil
}
