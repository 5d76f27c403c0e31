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

// CollectAbandoned removes the staged chunks and commit markers that revoked
// incarnations left behind.
func (e *Engine) CollectAbandoned(ctx context.Context, isRevoked func(incarnation uint64) bool) error {
	store := e.tables.NewBackgroundReader(ctx)
	if err := e.store.RefreshVersion(ctx); err != nil {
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
	if err := mvcc.CollectAbandoned(store, noteRevoked, e.log.GetStepBytes(), e.log.CommitUnlogged); err != nil || len(revoked) == 0 {
		return err
	}
	if err := e.store.RefreshVersion(ctx); err != nil {
		return err
	}
	return mvcc.CollectAbandoned(store, func(incarnation uint64) bool { return revoked[incarnation] }, e.log.GetStepBytes(), e.log.CommitUnlogged)
}

// RestoreLockTable reads a spilled lock table back once few locks remain. Until then it frees the table's index if that is idle.
func (r *Range) RestoreLockTable(ctx context.Context) error {
	r.mutex.Lock()
	isSpilled := r.locks.IsSpilled
	r.releaseIdleLockIndex()
	r.mutex.Unlock()
	if !isSpilled || r.engine.config.LockTableBytes == 0 {
		return nil
	}
	lockCount := 0
	store := r.tables.NewBackgroundReader(ctx)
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
