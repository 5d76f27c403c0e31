package model

import "slices"

// With its default settings TiKV keeps new pessimistic locks in the leader's
// memory. The model always tracks which locks those would be, but only
// Variation.HasInMemoryLocks lets an answer depend on it.

// keepLocksInMemory marks the locks of the batch, unless it holds a shared one.
func (e *execution) keepLocksInMemory() {
	for _, state := range e.changes {
		if state.locks.isShared {
			return
		}
	}
	for key, state := range e.changes {
		stored := e.keys[key].locks.getStored()
		state.locks.stored = &stored
		e.changes[key] = state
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
			// After a split the model has guessed the new region's ID, but not its bounds.
			isSame := r.Meta.Id == old.Meta.Id || (r.getStart() == old.getStart() && r.getEnd() == old.getEnd())
			return isSame && r.Leader.GetStoreId() == old.Leader.GetStoreId()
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
