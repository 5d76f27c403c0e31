package engine

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine/latch"
	"github.com/parvane/kvbridge/internal/adapter/engine/locktable"
	"github.com/parvane/kvbridge/internal/adapter/engine/tables"
	"github.com/parvane/kvbridge/internal/adapter/engine/writelog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

type (
	lockTable = locktable.Table[latch.Request]
	lockEntry = locktable.Entry[latch.Request]
)

// Range runs the commands of one region during one period in which its owner
// and bounds do not change.
type Range struct {
	engine   *Engine
	bounds   mvcc.Bounds
	isLoaded atomic.Bool
	log      *writelog.RegionLog
	tables   *tables.Region
	// observers is never nil.
	observers *observerSet
	// firstGeneration is the oldest mvcc.Generation that garbage collection has not begun to clear.
	firstGeneration atomic.Uint32
	// hasNoPlainKeys means that the first load has found no plain key in format 3, so that the range gets none.
	hasNoPlainKeys atomic.Bool
	// lastDeletion is the last finished range deletion, or a placeholder.
	lastDeletion atomic.Pointer[deletion]
	// gates belong to the ingests in progress. The pointer changes under mutex.
	gates atomic.Pointer[gateSet]
	// ownedTS is above the start timestamp of each transaction that an earlier owner has prewritten.
	ownedTS uint64
	// final is set before any other range can write the keys.
	final atomic.Pointer[finalState]

	mutex    sync.Mutex
	isClosed bool
	// suspensionCount counts the calls of SuspendIngests that are in force.
	suspensionCount int
	// hasUnknownOutcome means that a write was left unsettled, so memory may be stale.
	hasUnknownOutcome bool
	locks             lockTable
	latches           latch.Table
	// loading is the request of the load in progress, or nil.
	loading *latch.Request
}

// OpenRange starts to serve bounds. It does no I/O; the first command loads the
// range. At ownedVersion the region transfer must be committed and the fence held, and
// max_ts must be raised from a timestamp taken after the region transfer.
//
// predecessor is nil, or a closed range of this engine that contains bounds and
// whose keys had no other owner since. Its locks, cache and key filter are then kept.
func (e *Engine) OpenRange(bounds mvcc.Bounds, predecessor *Range, ownedVersion kv.Version) *Range {
	e.store.Versions.RaiseVerified(ownedVersion)
	r := &Range{engine: e, bounds: bounds, observers: &observerSet{}, ownedTS: e.getIssuedMaxTS(), locks: lockTable{Budget: &e.lockBudget}}
	r.log = e.log.OpenRegion(bounds)
	r.tables = e.tables.OpenRegion(bounds, r.log.GetOverlay())
	r.log.SetDirectory(r.tables.GetDirectory(), r.tables.ScanRuns)
	r.lastDeletion.Store(&deletion{})
	r.gates.Store(&gateSet{})
	if predecessor == nil || predecessor.engine != e {
		return r
	}
	predecessor.mutex.Lock()
	defer predecessor.mutex.Unlock()
	if !predecessor.isLoaded.Load() || !predecessor.isClosed || predecessor.hasUnknownOutcome || !predecessor.latches.IsEmpty() ||
		len(predecessor.gates.Load().gates) > 0 {
		return r
	}
	if !r.tables.InheritCaches(predecessor.tables) {
		return r
	}
	r.hasNoPlainKeys.Store(predecessor.hasNoPlainKeys.Load())
	r.ownedTS, r.locks.IsSpilled = predecessor.ownedTS, predecessor.locks.IsSpilled
	predecessor.locks.Visit(bounds.GetSpan(mvcc.Transactional), false, func(entry *lockEntry) bool {
		r.locks.SetLock(entry.Key, entry.Lock)
		return true
	})
	if bounds.GetSpan(mvcc.Transactional).Covers(predecessor.bounds.GetSpan(mvcc.Transactional)) {
		r.observers = predecessor.observers
	}
	r.isLoaded.Store(true)
	return r
}

// Bounds returns the range's keys.
func (r *Range) Bounds() mvcc.Bounds {
	return r.bounds
}

// Engine returns the engine that the range belongs to.
func (r *Range) Engine() *Engine {
	return r.engine
}

// Checkpoint writes the range's logged writes to the tables.
func (r *Range) Checkpoint(ctx context.Context) error {
	return r.log.Checkpoint(ctx)
}

// SuspendIngests makes new ingests fail with ErrRangeClosed until resume is called. It precedes PrepareClose,
// so that Close has none to wait for while the region is out of service.
func (r *Range) SuspendIngests() (resume func()) {
	addCount := func(delta int) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.suspensionCount += delta
	}
	addCount(1)
	return func() { addCount(-1) }
}

// PrepareClose waits for the ingests while the range still serves, and then is writelog.RegionLog.PrepareClose.
func (r *Range) PrepareClose(ctx context.Context) time.Duration {
	if r.runWithoutIngests(ctx, func() {}) != nil {
		return math.MaxInt64
	}
	r.preloadBeforeClose(ctx, prepareClosePreloadTimeout)
	return r.log.PrepareClose(ctx)
}

// GetLoggedBytes returns the size of the rows that the tables may lack.
func (r *Range) GetLoggedBytes() int64 {
	return int64(r.log.GetOverlay().GetHeadBytes())
}

// Close waits for the ingests, refuses new commands and waits until every write is in the tables. After an
// error the region must not be transferred; Close can be called again.
func (r *Range) Close(ctx context.Context) error {
	if err := r.runWithoutIngests(ctx, func() { r.isClosed = true }); err != nil {
		return err
	}
	if err := r.WaitForAdmittedWrites(ctx); err != nil {
		return err
	}
	if err := r.log.WaitUntilSettled(ctx); err != nil {
		return err
	}
	r.preloadBeforeClose(ctx, closePreloadTimeout)
	r.captureFinalState()
	return r.Checkpoint(ctx)
}

// Reopen reverts a Close, while the region has not changed.
func (r *Range) Reopen() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed = false
	r.final.Store(nil)
	r.tables.SetFinal(false)
}

// Release closes the range and frees its locks. Call it after opening the successors.
func (r *Range) Release() {
	r.mutex.Lock()
	r.isClosed = true
	r.final.CompareAndSwap(nil, &finalState{})
	r.tables.SetFinal(true)
	r.isLoaded.Store(false)
	r.tables.Close()
	r.locks.Spill()
	isDrained := r.latches.IsEmpty()
	if r.mutex.Unlock(); isDrained {
		r.log.RemoveRegistration()
	}
}

// checkOpen returns why the range's memory cannot be used. The caller holds r.mutex.
func (r *Range) checkOpen() error {
	switch {
	case r.hasUnknownOutcome:
		return ErrNotOwner
	case r.isClosed:
		return ErrRangeClosed
	default:
		return nil
	}
}
