package engine

import (
	"context"
	"math"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// maxSafeTSLocks is the lock count above which a safe timestamp stays unchanged.
	maxSafeTSLocks = 16 << 10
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

// GetSafeTS returns a timestamp at or below which nothing can commit in the
// range any more. It is 0 until AdvanceSafeTS has succeeded.
func (r *Range) GetSafeTS() uint64 {
	return r.safeTS.Load()
}

// AdvanceSafeTS moves the safe timestamp toward now, a timestamp from placement.
// Only one goroutine may call it.
//
// A prewritten lock commits above its start timestamp. A later async or
// one-phase prewrite commits above max_ts, which is raised to now, and a later
// two-phase commit takes its timestamp after its prewrite.
func (r *Range) AdvanceSafeTS(ctx context.Context, now uint64) error {
	var safeTS uint64
	err := r.Read(ctx, ReadOptions{Timestamp: now}, func(snapshot mvcc.Snapshot) error {
		safeTS = now
		lockCount := 0
		return snapshot.ScanLocks(mvcc.ScanLocksOptions{}, func(_ []byte, lock *mvcc.Lock) bool {
			if lockCount++; lockCount > maxSafeTSLocks {
				safeTS = 0
			}
			safeTS = min(safeTS, getSafeTSBound(lock))
			return safeTS > r.safeTS.Load()
		})
	})
	if err == nil && safeTS > r.safeTS.Load() {
		r.safeTS.Store(safeTS)
	}
	return err
}

func getSafeTSBound(lock *mvcc.Lock) uint64 {
	switch {
	case lock.Type != mvcc.LockPut && lock.Type != mvcc.LockDelete:
		return math.MaxUint64
	case lock.Generation > 0 && lock.MinCommitTS > lock.StartTS:
		return lock.MinCommitTS - 1
	default:
		return lock.StartTS
	}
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
