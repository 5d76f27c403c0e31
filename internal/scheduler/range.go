package scheduler

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/kv"
	"github.com/parvane/kvbridge/internal/mvcc"
)

// Range runs the commands of one region during one period in which its owner
// and bounds do not change.
type Range struct {
	engine   *Engine
	bounds   mvcc.Bounds
	isLoaded atomic.Bool
	// hasOwnedVersion means that the engine's read version covers all writes of earlier owners.
	hasOwnedVersion bool
	safeTS          atomic.Uint64
	filter          keyFilter

	mutex    sync.Mutex
	isClosed bool
	// isBroken means that a write was left unsettled, so memory may be stale.
	isBroken   bool
	cacheEpoch uint64
	locks      lockTable
	// writes holds every admitted write, latches the latest one for each key
	// hash, and exclusive the latest one that covers all keys.
	writes    map[*write]struct{}
	latches   map[uint64]*write
	exclusive *write
	loading   *write
}

// OpenRange starts to serve bounds. It does no I/O; the first command loads the
// range. The hand-over must be committed, and max_ts raised from a timestamp
// taken after it.
//
// predecessor is nil, or a closed range of this engine that contains bounds and
// whose keys had no other owner since. Its locks, cache and key filter are then kept.
func (e *Engine) OpenRange(bounds mvcc.Bounds, predecessor *Range) *Range {
	r := &Range{engine: e, bounds: bounds, cacheEpoch: e.lastID.Add(1), locks: lockTable{budget: &e.lockBudget}}
	r.filter.budget = &e.filterBudget
	if predecessor == nil || predecessor.engine != e {
		return r
	}
	predecessor.mutex.Lock()
	defer predecessor.mutex.Unlock()
	if !predecessor.isLoaded.Load() || !predecessor.isClosed || predecessor.isBroken || len(predecessor.writes) > 0 {
		return r
	}
	r.cacheEpoch, r.locks.isSpilled = predecessor.cacheEpoch, predecessor.locks.isSpilled
	predecessor.locks.visit(bounds.GetSpan(mvcc.Transactional), false, func(entry *lockEntry) bool {
		r.locks.setLock(entry.key, entry.lock)
		return true
	})
	r.filter.takeSegments(&predecessor.filter, bounds.GetSpan(mvcc.Transactional))
	r.safeTS.Store(predecessor.safeTS.Load())
	r.isLoaded.Store(true)
	return r
}

// OpenRangeAt is OpenRange for a caller that knows a store version at which the
// hand-over was committed and the fence was held. The load then needs no fresh version.
func (e *Engine) OpenRangeAt(bounds mvcc.Bounds, predecessor *Range, ownedVersion kv.Version) *Range {
	e.versions.raiseVerified(ownedVersion)
	r := e.OpenRange(bounds, predecessor)
	r.hasOwnedVersion = predecessor == nil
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

// Load finishes the commands that an earlier owner left incomplete, and reads
// the locks. A region must be loaded before it splits, since such a command
// could span the split key.
func (r *Range) Load(ctx context.Context) error {
	if r.isLoaded.Load() {
		return nil
	}
	return r.reload(ctx, false)
}

// reload joins or starts the load. It runs apart from the request, because the
// commits of a replay must be settled.
func (r *Range) reload(ctx context.Context, isForced bool) error {
	r.mutex.Lock()
	w := r.loading
	if w == nil && (isForced || !r.isLoaded.Load()) {
		var err error
		if w, err = r.admitExclusive(); err != nil {
			r.mutex.Unlock()
			return err
		}
		r.loading = w
		go r.runLoad(w)
	}
	r.mutex.Unlock()
	if w == nil {
		return nil
	}
	if err := r.engine.wait(ctx, w.done); err != nil {
		return err
	}
	return w.err
}

func (r *Range) runLoad(w *write) {
	for _, predecessor := range w.predecessors {
		<-predecessor.done
	}
	table := lockTable{budget: &r.engine.lockBudget, isSpilled: r.engine.config.LockTableBytes == 0}
	if w.err = r.readState(&table); w.err != nil {
		table.spill()
	}
	r.release(w, func() {
		r.loading = nil
		if w.err == nil {
			r.locks.spill()
			r.locks = table
			r.isLoaded.Store(true)
		}
	})
}

func (r *Range) readState(table *lockTable) error {
	e := r.engine
	if !r.hasOwnedVersion {
		if err := e.refreshVersion(e.lifetime); err != nil {
			return err
		}
	}
	store := &storeAccess{engine: e, request: e.lifetime}
	locks := mvcc.LockRange(r.bounds.GetSpan(mvcc.Transactional))
	addLock := func(pair kv.Pair) (bool, error) {
		// The table outlives the store's reply, which may be one large buffer.
		key := bytes.Clone(mvcc.UserKey(pair.Key))
		lock, err := mvcc.DecodeLock(store, key, bytes.Clone(pair.Value))
		if err == nil {
			table.setLock(key, lock)
		}
		return !table.isSpilled, err
	}
	// Commands wait for this, so the usual case takes one round trip.
	intents := mvcc.IntentRange()
	results, err := store.ReadStore([]kv.Query{
		{Begin: intents.Begin, End: intents.End, Limit: 1}, {Begin: locks.Begin, End: locks.End, ByteLimit: mvcc.ScanPageBytes}})
	if err != nil {
		return err
	}
	if len(results[0].Pairs) == 0 && !results[1].More {
		for _, pair := range results[1].Pairs {
			if shouldContinue, err := addLock(pair); !shouldContinue || err != nil {
				return err
			}
		}
		return nil
	}
	err = mvcc.ReplayIntents(store, r.bounds, func(step mvcc.Step) error {
		if _, err := e.foreground.commitStep(step); err != nil {
			// The waiting commands have not run, whatever became of the step.
			return ErrNotOwner
		}
		return nil
	})
	if err != nil || table.isSpilled {
		return err
	}
	return mvcc.ScanStore(store, locks, addLock)
}

// Close refuses new commands and waits until every write is settled. After an
// error the region must not be handed over; Close can be called again.
func (r *Range) Close(ctx context.Context) error {
	r.mutex.Lock()
	r.isClosed = true
	r.mutex.Unlock()
	return r.waitForWrites(ctx, false)
}

// Release closes the range and frees its locks. Call it after opening the successors.
func (r *Range) Release() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed = true
	r.isLoaded.Store(false)
	r.filter.close()
	r.locks.spill()
}

// checkOpen returns why the range's memory cannot be used. The caller holds r.mutex.
func (r *Range) checkOpen() error {
	switch {
	case r.isBroken:
		return ErrNotOwner
	case r.isClosed:
		return ErrRangeClosed
	default:
		return nil
	}
}
