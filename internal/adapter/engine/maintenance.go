package engine

import (
	"context"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// maxReloadLocks is the lock count up to which a spilled table is read back.
	maxReloadLocks = 1024
)

// CollectGarbage removes the records that no read at or above safePoint can
// see, with their chunks. Each step is an ordinary write in the bulk lane, so it
// can be interrupted and repeated at any point.
func (r *Range) CollectGarbage(ctx context.Context, safePoint uint64) error {
	if err := r.Load(ctx); err != nil {
		return err
	}
	span := r.bounds.GetSpan(mvcc.Transactional)
	for rest := &span; rest != nil; {
		var err error
		if rest, err = r.collectPage(ctx, *rest, safePoint); err != nil {
			return err
		}
	}
	return nil
}

// collectPage collects the first keys of span and returns the rest of it.
func (r *Range) collectPage(ctx context.Context, span mvcc.Span, safePoint uint64) (rest *mvcc.Span, err error) {
	e := r.engine
	r.mutex.Lock()
	epoch, version := r.cacheEpoch, e.versions.read.get()
	r.mutex.Unlock()
	candidates, err := mvcc.FindGarbage(&storeAccess{engine: e, request: ctx}, span, safePoint)
	if err != nil {
		return nil, err
	}
	for keys, isFirstPass := candidates.Keys, true; err == nil && len(keys) > 0; isFirstPass = false {
		garbageKeys.Add(float64(len(keys)))
		err = waitForWrite(r.startWrite(ctx, WriteOptions{Keys: keys, IsBulk: true}, func(w *writer) error {
			w.skipsCacheFill = true
			err := w.load(w.states, true)
			if err == nil && isFirstPass && w.cacheEpoch == epoch {
				err = candidates.SupplyHistories(w.states, func(key []byte) (isUnchanged bool) {
					e.cache.RunIfUnchanged(e.hashKey(key), uint64(version), func() { isUnchanged = true })
					return isUnchanged
				})
			}
			if err == nil {
				keys, err = mvcc.RemoveGarbage(&w.store, w.states, safePoint)
			}
			return err
		}))
	}
	return candidates.Rest, err
}

// CollectAbandoned removes the staged chunks and commit markers that revoked
// incarnations left behind.
func (e *Engine) CollectAbandoned(ctx context.Context, isRevoked func(incarnation uint64) bool) error {
	store := &storeAccess{engine: e, request: ctx}
	if err := e.refreshVersion(ctx); err != nil {
		return err
	}
	// The first pass only learns which incarnations are revoked. The second reads
	// after their revocation, when their staging records are final.
	revoked := map[uint64]bool{}
	noteRevoked := func(incarnation uint64) bool {
		if !revoked[incarnation] && isRevoked(incarnation) {
			revoked[incarnation] = true
		}
		return false
	}
	commit := func(step mvcc.Step) error {
		_, err := e.bulk.Commit(step)
		return err
	}
	if err := mvcc.CollectAbandoned(store, noteRevoked, e.stepBytes, commit); err != nil || len(revoked) == 0 {
		return err
	}
	if err := e.refreshVersion(ctx); err != nil {
		return err
	}
	return mvcc.CollectAbandoned(store, func(incarnation uint64) bool { return revoked[incarnation] }, e.stepBytes, commit)
}

// RestoreLockTable reads a spilled lock table back once few locks remain.
func (r *Range) RestoreLockTable(ctx context.Context) error {
	r.mutex.Lock()
	isSpilled := r.locks.IsSpilled
	r.mutex.Unlock()
	if !isSpilled || r.engine.config.LockTableBytes == 0 {
		return nil
	}
	lockCount := 0
	store := &storeAccess{engine: r.engine, request: ctx}
	err := mvcc.ScanStore(store, mvcc.LockRange(r.bounds.GetSpan(mvcc.Transactional)), func(kv.Pair) (bool, error) {
		lockCount++
		return lockCount <= maxReloadLocks, nil
	})
	if err != nil || lockCount > maxReloadLocks {
		return err
	}
	return r.reload(ctx, true)
}

// GetLockTableBytes returns the estimated memory of the engine's lock tables.
func (e *Engine) GetLockTableBytes() int64 {
	return e.lockBudget.GetUsedBytes()
}
