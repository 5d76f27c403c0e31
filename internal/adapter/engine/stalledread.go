package engine

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// sharedPoolTimeout bounds a read in a pool that reads of a dead shard would otherwise fill.
// Reads in readBudget.smallReads have none, because a context of their own costs CPU.
const sharedPoolTimeout = 2 * time.Second

// errReadStalled makes readPart repeat its read in readBudget.stalledReads or stalledWrites.
var errReadStalled = errors.New("store read exceeded sharedPoolTimeout")

func (b *readBudget) isStalledPool(pool *semaphore.Weighted) bool {
	return pool == b.stalledReads || pool == b.stalledWrites
}

func (s *storeAccess) isInSharedPool(permit *readPermit) bool {
	budget := s.engine.readBudget
	return permit.pool != nil && permit.pool != budget.smallReads && !budget.isStalledPool(permit.pool) && s.stream != nil
}

// tryAcquirePermit first moves permit to readBudget.stalledReads or stalledWrites if a read of the region has recently stalled.
func (s *storeAccess) tryAcquirePermit(permit *readPermit) bool {
	if permit.pool == s.engine.readBudget.smallReads && !permit.tryAcquire() {
		permit.pool = s.engine.readBudget.overflowReads
	}
	if s.isInSharedPool(permit) {
		if stallTime := s.stream.lastStallTime.Load(); stallTime != nil && time.Since(*stallTime) < s.engine.config.StoreTimeout+sharedPoolTimeout {
			permit.release()
			permit.pool, permit.isHeld = s.engine.readBudget.stalledReads, false
			if s.isWrite {
				permit.pool = s.engine.readBudget.stalledWrites
			}
		}
	}
	return permit.tryAcquire()
}

// readWithPermit requires that permit is held.
func (s *storeAccess) readWithPermit(ctx context.Context, permit *readPermit, version kv.Version, queries []kv.Query) ([]kv.Result, error) {
	readContext := ctx
	if s.isInSharedPool(permit) {
		var cancel context.CancelFunc
		readContext, cancel = context.WithTimeout(ctx, sharedPoolTimeout)
		defer cancel()
	} else if !s.engine.readBudget.isStalledPool(permit.pool) {
		return s.engine.store.DB.Read(ctx, version, queries)
	}
	results, err := s.engine.store.DB.Read(readContext, version, queries)
	if err != nil && errors.Is(readContext.Err(), context.DeadlineExceeded) {
		if s.stream.lastStallTime.Store(new(time.Now())); ctx.Err() == nil {
			return nil, errReadStalled
		}
	}
	return results, err
}
