package tables

import (
	"bytes"

	"github.com/parvane/kvbridge/internal/adapter/engine/cache"
	"github.com/parvane/kvbridge/internal/adapter/engine/undolog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// PinCache selects the cached heads that the following LoadRows uses. The caller makes it
// atomic with its own lookup of the locks, and with Region.PublishDeletion.
func (r *Reader) PinCache() {
	r.cacheEpoch = r.region.cacheEpoch.Load()
}

func (r *Reader) getCacheScope() cache.Scope {
	return cache.Scope{Epoch: r.cacheEpoch, Keyspace: r.Keyspace}
}

// LoadRows completes states with at most one batch of point reads. A state without a lock gets its
// lock and its head from one snapshot, unless it is latched. With needsHeads, the other states get their heads too.
// areLikelyNew means that the keys probably have no rows.
func (r *Reader) LoadRows(states []*mvcc.KeyState, needsHeads, areLikelyNew bool) error {
	if r.Purpose == ForWrite {
		if err := r.loadLockSpan(states); err != nil {
			return err
		}
	}
	var queries []kv.Query
	var missing []*mvcc.KeyState
	for position, state := range states {
		if state.HasLockLoaded && (state.HasHeadLoaded || !needsHeads) {
			continue
		}
		// A lock from the store can be newer than the cache, which holds only
		// published writes, so its head must come from the same snapshot.
		if state.HasLockLoaded && !r.BypassesMemory {
			if head, isKnown := r.findHead(state.Key); isKnown {
				if err := state.SetHead(head); err != nil {
					return err
				}
				continue
			}
		}
		if missing == nil {
			missing = make([]*mvcc.KeyState, 0, len(states)-position)
			queries = make([]kv.Query, 0, len(states)-position)
		}
		missing = append(missing, state)
		queries = append(queries, kv.Query{Begin: mvcc.HeadKey(r.Keyspace, state.Key)})
		if !state.HasLockLoaded {
			queries = append(queries, kv.Query{Begin: mvcc.LockKey(state.Key)})
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return r.loadFromStore(missing, queries, areLikelyNew && len(queries) == len(missing))
}

// findHead returns the head of key if memory has it, or knows that it is absent.
func (r *Reader) findHead(key []byte) (head []byte, isKnown bool) {
	if r.Keyspace == mvcc.Transactional && r.region.filter.isAbsent(key, r.tables.hashKey(key)) {
		r.filterHitCount++
		return nil, true
	}
	if head, isKnown = r.tables.heads.Get(r.getCacheScope(), key); !isKnown || r.region.hasSuccessor.Load() {
		return nil, false
	}
	r.cacheHitCount++
	return head, true
}

// fillCache takes a head that was read after Tables.publishedCount was position.
func (r *Reader) fillCache(state *mvcc.KeyState, head []byte, position uint64) {
	isSelected := r.CacheFill == FillAll || r.CacheFill == FillUnlocked && state.HasLockLoaded && state.GetStoredLock() == nil
	if key := state.Key; isSelected && !r.BypassesMemory && !r.region.hasSuccessor.Load() {
		r.tables.heads.Fill(r.getCacheScope(), key, r.tables.hashKey(key), head, position)
		if head == nil && r.Keyspace == mvcc.Transactional {
			r.region.recordAbsentRead(key)
		}
	}
}

func (r *Reader) loadFromStore(states []*mvcc.KeyState, queries []kv.Query, expectsEmptySpan bool) error {
	r.cacheMissCount += len(states)
	position, version := r.tables.publishedCount.Load(), r.tables.store.Versions.Latest.Load()
	r.planReadAhead(states)
	results, err := r.readRecords(queries, expectsEmptySpan)
	if r.endReadAhead(); err != nil {
		return err
	}
	takeValue := func() (value []byte, replaced *undolog.Record, err error) {
		if pairs := results[0].Pairs; len(pairs) > 0 {
			value = pairs[0].Value
		}
		replaced, err = r.findUndoRecord(queries[0].Begin)
		results, queries = results[1:], queries[1:]
		return value, replaced, err
	}
	for _, state := range states {
		head, replaced, err := takeValue()
		if err != nil {
			return err
		} else if replaced != nil {
			head = replaced.Head
		}
		if err := state.SetHead(head); err != nil {
			return err
		}
		if r.fillCache(state, head, position); state.HasLockLoaded {
			continue
		}
		var lock *mvcc.Lock
		switch data, replaced, err := takeValue(); {
		case err != nil:
			return err
		case replaced != nil:
			lock = replaced.Lock
		case data != nil:
			if r.Purpose == ForWrite {
				// A changed copy of the lock may enter the lock table and must not pin the reply.
				data = bytes.Clone(data)
			}
			if lock, err = r.decodeLock(state.Key, data, version); err != nil {
				return err
			}
		}
		state.SetLock(lock)
	}
	return nil
}

// CountLookups updates the metrics.
func (r *Reader) CountLookups() {
	addCount(filterHits, r.filterHitCount)
	addCount(cacheHits, r.cacheHitCount)
	addCount(cacheMisses, r.cacheMissCount)
	r.recordChunkUse()
}
