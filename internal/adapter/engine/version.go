package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/base/atomicmax"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/retry"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// versionTracker lets commands reuse a recent store version in place of asking
// the store for a fresh one.
type versionTracker struct {
	// latest covers every published write of this engine, and everything that was
	// committed before one of its ranges was loaded.
	latest atomicmax.Value[kv.Version]
	// applied follows latest by one or two versionLagIntervals. Storage has usually
	// reached it, so a read at it does not wait.
	applied atomicmax.Value[kv.Version]
	// verified is a version at which the fence was not revoked. A commit that
	// reads at it and conflicts on the fence cannot land after a revocation.
	verified atomicmax.Value[kv.Version]

	storeContext atomic.Pointer[storeContext]

	mutex sync.Mutex
	// nextRefresh has not started yet, so a caller that joins it gets a version
	// taken after its call.
	nextRefresh  *sharedCall
	isRefreshing bool
}

func (t *versionTracker) raiseVerified(version kv.Version) {
	t.latest.Raise(version)
	t.verified.Raise(version)
}

// sharedCall is the result of work that several callers wait for.
type sharedCall struct {
	done chan struct{}
	// err is set before done is closed.
	err error
}

// storeContext bounds store reads by the lease and Config.StoreTimeout. Reads
// share one, because a timer for each read costs more than the read.
type storeContext struct {
	parent, ctx context.Context
	cancel      context.CancelFunc
}

func (e *Engine) getStoreContext() context.Context {
	current := e.versions.storeContext.Load()
	if current != nil && current.parent == e.lease.Context() && current.ctx.Err() == nil {
		return current.ctx
	}
	return e.renewStoreContext()
}

// renewStoreContext leaves the previous context to its own timeout.
func (e *Engine) renewStoreContext() context.Context {
	renewed := &storeContext{parent: e.lease.Context()}
	renewed.ctx, renewed.cancel = context.WithTimeout(renewed.parent, e.config.StoreTimeout)
	e.versions.storeContext.Store(renewed)
	return renewed.ctx
}

const versionLagInterval = 250 * time.Millisecond

// keepVersionFresh advances the applied version, and keeps an idle engine's versions
// inside the store's window.
func (e *Engine) keepVersionFresh() {
	const ticksPerRefresh = int(time.Second / versionLagInterval)
	ticker := clock.NewTicker(versionLagInterval)
	defer ticker.Stop()
	var previousLatest, previousVerified kv.Version
	for tickCount := 1; ; tickCount++ {
		select {
		case <-e.lifetime.Done():
			return
		case <-ticker.C:
		}
		e.versions.applied.Raise(previousLatest)
		if previousLatest = e.versions.latest.Load(); tickCount%ticksPerRefresh != 0 {
			continue
		}
		e.renewStoreContext()
		if e.versions.verified.Load() == previousVerified {
			e.startRefresh()
		}
		previousVerified = e.versions.verified.Load()
	}
}

// refreshVersion raises the engine's versions to one taken after the call.
func (e *Engine) refreshVersion(ctx context.Context) error {
	return e.waitForCall(ctx, e.startRefresh())
}

// ConfirmFence returns nil if the store had not revoked the fence when the call began.
// Unlike the lease, it does not depend on the clock. Concurrent calls share one store read.
func (e *Engine) ConfirmFence(ctx context.Context) error {
	if e.config.OwnershipCheck != CheckLease {
		return nil // Each read and write has checked the fence.
	}
	return e.refreshVersion(ctx)
}

func (e *Engine) startRefresh() *sharedCall {
	tracker := &e.versions
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if tracker.nextRefresh == nil {
		tracker.nextRefresh = &sharedCall{done: make(chan struct{})}
	}
	if !tracker.isRefreshing {
		tracker.isRefreshing = true
		go e.runRefreshes()
	}
	return tracker.nextRefresh
}

func (e *Engine) runRefreshes() {
	tracker := &e.versions
	for {
		tracker.mutex.Lock()
		call := tracker.nextRefresh
		tracker.nextRefresh, tracker.isRefreshing = nil, call != nil
		tracker.mutex.Unlock()
		if call == nil {
			return
		}
		version, results, err := e.readFresh(e.getStoreContext(), e.makeFenceQuery())
		if err == nil {
			call.err = e.verifyFence(version, results[0])
		} else {
			call.err = e.translateReadError(err)
		}
		close(call.done)
	}
}

// readFresh runs the queries at a fresh version, retrying until ctx ends.
func (e *Engine) readFresh(ctx context.Context, queries ...kv.Query) (kv.Version, []kv.Result, error) {
	for attempt := 0; ; attempt++ {
		var results []kv.Result
		version, err := e.db.GetReadVersion(ctx, kv.PriorityImmediate)
		if err == nil {
			results, err = e.db.Read(ctx, version, queries)
		}
		if !kv.IsRetryable(err) {
			return version, results, err
		}
		if err := storeBackoff.Sleep(ctx, attempt); err != nil {
			return 0, nil, err
		}
	}
}

func (e *Engine) makeFenceQuery() kv.Query {
	return kv.Query{Begin: e.lease.Fence().Key}
}

// verifyFence takes the fence as it was read at version.
func (e *Engine) verifyFence(version kv.Version, fence kv.Result) error {
	if len(fence.Pairs) == 0 || !bytes.Equal(fence.Pairs[0].Value, e.lease.Fence().Value) {
		e.lease.OnFenced()
		return ErrNotOwner
	}
	e.versions.raiseVerified(version)
	return nil
}

// translateReadError hides a store error, whose type must not reach a client.
func (e *Engine) translateReadError(err error) error {
	if errors.Is(err, context.Canceled) || e.checkLease() != nil {
		return ErrNotOwner
	}
	return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
}

// storeBackoff paces the retries of store calls. The first retries are immediate,
// because most failures are one expired version or one conflict.
var storeBackoff = retry.Backoff{ImmediateCount: 2, InitialDelay: time.Millisecond, MaxDelay: 64 * time.Millisecond}
