package engine

import (
	"context"
	"errors"

	"github.com/parvane/kvbridge/internal/adapter/engine/latch"
)

func (r *Range) requestLatches(request *latch.Request) error {
	r.mutex.Lock()
	if r.isClosed {
		r.mutex.Unlock()
		return ErrRangeClosed
	}
	r.latches.Enqueue(request)
	if r.mutex.Unlock(); request.FindBlocker() != nil {
		r.engine.log.ExpediteWrites()
	}
	return nil
}

// requestAllLatches enqueues a request that covers all keys. The caller holds r.mutex.
func (r *Range) requestAllLatches() (*latch.Request, error) {
	if r.isClosed {
		return nil, ErrRangeClosed
	}
	return r.latches.EnqueueExclusive(), nil
}

// waitForLatches returns once request holds its latches. After an error the caller must call abandonLatches.
func (r *Range) waitForLatches(ctx context.Context, request *latch.Request) error {
	for blocker := request.FindBlocker(); blocker != nil; blocker = request.FindBlocker() {
		if err := r.engine.store.Wait(ctx, &blocker.Outcome); err != nil {
			return err
		}
	}
	return nil
}

// waitForBlockers is waitForLatches for work that outlasts both its caller and the lease.
func waitForBlockers(request *latch.Request) {
	for blocker := request.FindBlocker(); blocker != nil; blocker = request.FindBlocker() {
		<-blocker.Outcome.Done()
	}
}

// abandonLatches releases a request that has changed nothing, once it has no blocker.
func (r *Range) abandonLatches(request *latch.Request) {
	go func() {
		waitForBlockers(request)
		r.releaseLatches(request, nil, nil)
	}()
}

// releaseLatches ends a request with the outcome err. Readers see that and the effect of
// publish, which may be nil, as one step. After ErrUnknownOutcome the range's memory
// may be stale, so it serves nothing more, and the incarnation ends.
func (r *Range) releaseLatches(request *latch.Request, err error, publish func()) {
	r.mutex.Lock()
	if publish != nil {
		publish()
	}
	r.hasUnknownOutcome = r.hasUnknownOutcome || errors.Is(err, ErrUnknownOutcome)
	r.latches.Remove(request)
	r.mutex.Unlock()
	if errors.Is(err, ErrUnknownOutcome) {
		r.engine.store.Lease.OnFenced()
	}
	request.Outcome.Resolve(err)
}

// listWrites returns the writes in progress, or only those that are committing.
func (r *Range) listWrites(onlyCommitting bool) []*latch.Request {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.latches.ListRequests(onlyCommitting)
}

// WaitForAdmittedWrites returns once every write that is in progress now has failed or is visible to reads.
func (r *Range) WaitForAdmittedWrites(ctx context.Context) error {
	for _, request := range r.listWrites(false) {
		if err := r.engine.store.Wait(ctx, &request.Outcome); err != nil {
			return err
		}
	}
	return nil
}
