package mvcc

import "slices"

// ValueWindow loads chunked values for a command that visits its keys in order. With each
// value it loads those of the next keys, so the round trips follow the bytes and not the keys.
type ValueWindow struct {
	// nextIndex is the first state that no window has covered.
	nextIndex int
	values    map[ChunkID]*Value
}

// LoadValue returns the content of a value of state, which is one of states. If the value is in the version at ts or in a lock
// that isUsed selects, it loads up to maxBytes of such values. If it is in another lock, it loads those of that transaction's locks.
func (w *ValueWindow) LoadValue(store StoreReader, states []*KeyState, state *KeyState, value Value, ts uint64, isUsed LockFilter, maxBytes int) ([]byte, error) {
	if loaded := w.values[value.chunks]; loaded != nil {
		return loaded.data, nil
	}
	usesVersions := true
	if lock := state.lock; lock != nil && lock.Value.chunks == value.chunks && (isUsed == nil || !isUsed(lock)) {
		usesVersions, isUsed = false, func(other *Lock) bool { return other.StartTS == lock.StartTS }
	}
	selectValues := func(other *KeyState) (values [2]Value) {
		if values[0], _ = other.getUnloadedLockValue(isUsed); usesVersions {
			values[1] = other.getLoadedVersionValue(ts)
		}
		return values
	}
	offset, own := slices.Index(states[w.nextIndex:], state), selectValues(state)
	if offset < 0 || !value.isChunked() || own[0].chunks != value.chunks && own[1].chunks != value.chunks {
		return LoadValue(store, state.Keyspace, state.Key, value)
	}
	loader, values := chunkLoader{store: store}, map[ChunkID]*Value{}
	for w.nextIndex, w.values = w.nextIndex+offset, nil; w.nextIndex < len(states) && maxBytes > 0; w.nextIndex++ {
		other := states[w.nextIndex]
		for _, next := range selectValues(other) {
			if next.isChunked() && (other == state || len(next.data) != next.length) {
				values[next.chunks], maxBytes = &next, maxBytes-next.length
				if err := loader.add(other.Keyspace, other.Key, &next); err != nil {
					return nil, err
				}
			}
		}
	}
	if err := loader.flush(); err != nil {
		return nil, err
	}
	w.values = values
	return values[value.chunks].data, nil
}

// getLoadedVersionValue returns the value of the stored version at ts, or the empty value if that version is not in memory.
func (k *KeyState) getLoadedVersionValue(ts uint64) Value {
	version := k.head.Version
	if k.search.isResultFor(ts) {
		version = k.search.version
	}
	if version == nil || version.CommitTS > ts {
		return Value{}
	}
	return version.Value
}
