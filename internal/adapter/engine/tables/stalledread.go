package tables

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

func (r *Reader) isInSharedPool(permit *readPermit) bool {
	budget := r.tables.readBudget
	return permit.pool != nil && permit.pool != budget.smallReads && !budget.isStalledPool(permit.pool) && r.region != nil
}

// tryAcquirePermit first moves permit to readBudget.stalledReads or stalledWrites if a read of the region has recently stalled.
func (r *Reader) tryAcquirePermit(permit *readPermit) bool {
	if permit.pool == r.tables.readBudget.smallReads && !permit.tryAcquire() {
		permit.pool = r.tables.readBudget.overflowReads
	}
	if r.isInSharedPool(permit) {
		if stallTime := r.region.lastStallTime.Load(); stallTime != nil && time.Since(*stallTime) < r.tables.store.ReadTimeout+sharedPoolTimeout {
			permit.release()
			permit.pool, permit.isHeld = r.tables.readBudget.stalledReads, false
			if r.Purpose == ForWrite {
				permit.pool = r.tables.readBudget.stalledWrites
			}
		}
	}
	return permit.tryAcquire()
}

// readWithPermit requires that permit is held.
func (r *Reader) readWithPermit(ctx context.Context, permit *readPermit, version kv.Version, queries []kv.Query) (results []kv.Result, err error) {
	if budget := r.tables.readBudget; permit.pool == budget.smallReads || permit.pool == budget.overflowReads {
		startTime := r.tables.readQueues.beginRead()
		defer func() { r.tables.readQueues.endRead(startTime, err) }()
	}
	readContext := ctx
	if r.isInSharedPool(permit) {
		var cancel context.CancelFunc
		readContext, cancel = context.WithTimeout(ctx, sharedPoolTimeout)
		defer cancel()
	} else if !r.tables.readBudget.isStalledPool(permit.pool) {
		return r.callStore(ctx, version, queries)
	}
	results, err = r.callStore(readContext, version, queries)
	if err != nil && errors.Is(readContext.Err(), context.DeadlineExceeded) {
		if r.region.lastStallTime.Store(new(time.Now())); ctx.Err() == nil {
			return nil, errReadStalled
		}
	}
	return results, err
}
