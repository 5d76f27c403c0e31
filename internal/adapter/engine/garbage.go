package engine

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parvane/kvbridge/internal/adapter/engine/tables"
	"github.com/parvane/kvbridge/internal/adapter/engine/writelog"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxGarbageKeysInFlight bounds the keys that the collections of all regions write at a time. It is two full steps.
const maxGarbageKeysInFlight = 640

var garbageKeys = promauto.NewCounter(prometheus.CounterOpts{
	Name: "kvbridge_scheduler_garbage_keys_total", Help: "Keys that garbage collection has processed.",
})

// GetMaxCollectedTS returns the greatest start timestamp whose commit or rollback records
// garbage collection may have removed from a loaded range, also under an earlier owner.
// A write that calls it under its latches sees no later removal, or fails with ErrUnavailable.
func (e *Engine) GetMaxCollectedTS() uint64 {
	return e.tables.MaxCollectedTS.Load()
}

var errCollectedByNeighbor = fmt.Errorf("%w: another region has collected an archived record of the keys", ErrUnavailable)

// verifyNotCollectedAbove follows a rule that began at maxCollectedTS. The collection of another region removes
// a segment of the archive that spans their bound, possibly before this engine has learned of that safe point.
func (b *writeBatch) verifyNotCollectedAbove(maxCollectedTS uint64) (err error) {
	for _, state := range b.states {
		if collectedTS := state.GetCollectedTS(); collectedTS > maxCollectedTS {
			b.region.engine.tables.MaxCollectedTS.Raise(collectedTS)
			err = errCollectedByNeighbor
		}
	}
	return err
}

// CollectGarbage removes the records that no read at or above safePoint can see, with
// their chunks. If the previous safe point was about a minute earlier or less, a busy
// region's newest garbage is left to a later call. It can be interrupted and repeated at
// any point. Only one goroutine may call it.
func (r *Range) CollectGarbage(ctx context.Context, safePoint uint64) error {
	if err := r.Load(ctx); err != nil {
		return err
	}
	r.engine.tables.MaxCollectedTS.Raise(safePoint)
	previous, current := r.firstGeneration.Load(), uint32(mvcc.GetGeneration(safePoint))
	isFrequent := previous != 0 && current <= previous+2
	r.firstGeneration.Store(max(previous, current))
	if err := r.WaitForAdmittedWrites(ctx); err != nil {
		return err
	}
	span := r.bounds.GetSpan(mvcc.Transactional)
	err := mvcc.CollectGenerations(r.tables.NewBackgroundReader(ctx), span, safePoint, isFrequent, func(keys [][]byte) error {
		return r.collectKeys(ctx, keys, safePoint, nil)
	}, func(expired []kv.Range) error { return r.clearExpired(ctx, expired) })
	for rest := &span; rest != nil && err == nil; {
		rest, err = r.collectPage(ctx, *rest, safePoint)
	}
	return err
}

// collectPage collects the first keys of span in the history table, and returns the rest of span.
func (r *Range) collectPage(ctx context.Context, span mvcc.Span, safePoint uint64) (rest *mvcc.Span, err error) {
	position := r.tables.GetPosition()
	candidates, err := mvcc.FindGarbage(r.tables.NewBackgroundReader(ctx), span, safePoint)
	if err != nil {
		return nil, err
	}
	return candidates.Rest, r.collectKeys(ctx, candidates.Keys, safePoint, func(b *writeBatch) error {
		return candidates.SupplyHistories(b.states, func(key []byte) (isUnchanged bool) {
			r.tables.RunIfUnchanged(key, position, func() { isUnchanged = true })
			return isUnchanged
		})
	})
}

// collectKeys removes the garbage of keys in ordinary bulk writes. prepare, unless nil, runs in the first.
func (r *Range) collectKeys(ctx context.Context, keys [][]byte, safePoint uint64, prepare func(*writeBatch) error) (err error) {
	if len(keys) == 0 {
		return nil
	}
	weight := int64(min(len(keys), maxGarbageKeysInFlight/2))
	if err := r.engine.garbageSteps.Acquire(ctx, weight); err != nil {
		return err
	}
	defer r.engine.garbageSteps.Release(weight)
	for ; err == nil && len(keys) > 0; prepare = nil {
		garbageKeys.Add(float64(len(keys)))
		var latchTime time.Time
		err = r.Write(ctx, WriteOptions{Keys: keys, HasStoredKeys: true, IsBulk: true}, func(writer mvcc.Writer) error {
			b := writer.(*writeBatch)
			latchTime, b.store.CacheFill = time.Now(), tables.FillNone
			err := b.load(b.states, true)
			for _, state := range b.states {
				state.DropCollectedPointers(mvcc.GetGeneration(safePoint))
			}
			if err == nil && prepare != nil {
				err = prepare(b)
			}
			if err == nil {
				keys, err = mvcc.RemoveGarbage(&b.store, b.states, safePoint)
			}
			return err
		})
		if err == nil && len(keys) > 0 {
			// Without this pause, a busy key would get one write for each pass.
			err = clock.Sleep(ctx, time.Since(latchTime))
		}
	}
	return err
}

// clearExpired clears store ranges to which nothing is added any more, so it needs no latch.
func (r *Range) clearExpired(ctx context.Context, expired []kv.Range) error {
	queries := make([]kv.Query, len(expired))
	for index, keys := range expired {
		queries[index] = kv.Query{Begin: keys.Begin, End: keys.End, Limit: 1}
	}
	for r.log.GetOverlay().Capture(queries, 0).Patches != nil {
		if err := errors.Join(r.WaitForAdmittedWrites(ctx), r.Checkpoint(ctx)); err != nil {
			return err
		}
	}
	return r.runWithoutLatches(ctx, func() error {
		var groups [][]kv.Mutation
		for _, keys := range expired {
			mutations, err := mvcc.ListGenerationClears(r.engine.tables, keys)
			if err != nil {
				return err
			}
			groups = append(groups, mutations)
		}
		// A plain key that hides a row of a run must not go before the run.
		for _, step := range mvcc.PackGroups(groups, r.engine.log.GetStepBytes()) {
			if err := r.log.CommitStep(writelog.Bulk, step, true); err != nil {
				return err
			}
		}
		return nil
	})
}
