package model

import (
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// With its default settings TiKV keeps new pessimistic locks in the leader's
// memory. The model always tracks which locks those would be, but only
// Variation.HasInMemoryLocks lets an answer depend on it.

// keepLocksInMemory marks the locks of the batch, unless request has a shared mutation.
func (e *execution) keepLocksInMemory(request *kvrpcpb.PessimisticLockRequest) {
	isStored := slices.ContainsFunc(request.Mutations, isSharedOp)
	for key, state := range e.changes {
		if !e.writtenKeys[rawKey{lockFamily, key}] {
			continue
		}
		if !isStored {
			state.locks.stored = new(e.keys[key].locks.getStored())
			e.changes[key] = state
		} else if e.hasInMemoryLock(key) {
			e.result.Unspecified = "a request with shared locks stores a lock beneath its older in-memory copy"
		}
	}
}

func (s lockSet) getStored() lockSet {
	if s.stored != nil {
		return *s.stored
	}
	return s
}

func (e *execution) hasInMemoryLock(key string) bool {
	return e.call.Variation.HasInMemoryLocks && e.keys[key].locks.stored != nil
}

// getStoredLocks returns the locks that a scan of TiKV's lock column family finds.
func (e *execution) getStoredLocks(key string) lockSet {
	if e.hasInMemoryLock(key) {
		return e.keys[key].locks.getStored()
	}
	return e.keys[key].locks
}

// storeMovedLocks stores the in-memory locks of each region that has another
// leader in regions, or that was the source of a merge.
func (m *Model) storeMovedLocks(regions []Region) {
	for _, old := range m.regions {
		if slices.ContainsFunc(regions, func(r Region) bool {
			// The model has guessed the ID of a region that it has split off, and PD may not list the split yet.
			coversEnd := r.getEnd() == "" || (old.getEnd() != "" && r.getEnd() >= old.getEnd())
			isMerged := coversEnd && r.Meta.Id != old.Meta.Id && r.Meta.GetRegionEpoch().GetVersion() > old.Meta.GetRegionEpoch().GetVersion()
			return r.contains(old.getStart()) && !isMerged && r.Leader.GetStoreId() == old.Leader.GetStoreId()
		}) {
			continue
		}
		for key, state := range m.keys {
			if state.locks.stored != nil && old.contains(encodeKey(key)) {
				state.locks.stored = nil
				m.keys[key] = state
			}
		}
	}
}
