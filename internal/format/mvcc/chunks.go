package mvcc

import (
	"fmt"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// chunkReadBytes bounds the chunk bytes that one store read asks for.
const chunkReadBytes = 2 << 20

// ValueLimiter is implemented by a StoreReader that bounds the memory of values.
type ValueLimiter interface {
	// ReserveValue is called before a chunked value of length bytes is allocated.
	ReserveValue(length int) error
}

// LoadValue returns the content of a value of key.
func LoadValue(store StoreReader, keyspace Keyspace, key []byte, value Value) ([]byte, error) {
	if data, isLoaded := value.Bytes(); isLoaded {
		return data, nil
	}
	loader := chunkLoader{store: store}
	if err := loader.add(keyspace, key, &value); err != nil {
		return nil, err
	}
	if err := loader.flush(); err != nil {
		return nil, err
	}
	return value.data, nil
}

// chunkLoader fills in the content of values, sharing store reads between them.
// After an error the values are only partly filled and must be discarded.
type chunkLoader struct {
	store   StoreReader
	queries []kv.Query
	// targets[i] is the part of a value that queries[i] reads.
	targets     [][]byte
	targetBytes int
}

func (l *chunkLoader) add(keyspace Keyspace, key []byte, value *Value) error {
	if !value.isChunked() {
		return ErrValueMissing
	}
	if limiter, isLimited := l.store.(ValueLimiter); isLimited {
		if err := limiter.ReserveValue(value.length); err != nil {
			return err
		}
	}
	prefix := makeChunkPrefix(keyspace, key, value.chunks)
	value.data = make([]byte, value.length)
	for index := range value.countChunks() {
		offset := index * value.chunkBytes
		target := value.data[offset:min(offset+value.chunkBytes, value.length)]
		l.queries = append(l.queries, kv.Query{Begin: makeChunkKey(prefix, index)})
		l.targets = append(l.targets, target)
		if l.targetBytes += len(target); l.targetBytes >= chunkReadBytes {
			if err := l.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *chunkLoader) flush() error {
	if len(l.queries) == 0 {
		return nil
	}
	results, err := l.store.ReadStore(l.queries)
	if err != nil {
		return err
	}
	for index, result := range results {
		if len(result.Pairs) == 0 {
			return ErrValueMissing
		}
		chunk, target := result.Pairs[0].Value, l.targets[index]
		if len(chunk) != len(target) {
			return fmt.Errorf("%w: chunk has %d bytes, expected %d", ErrCorrupt, len(chunk), len(target))
		}
		copy(target, chunk)
	}
	l.queries, l.targets, l.targetBytes = l.queries[:0], l.targets[:0], 0
	return nil
}

// LockFilter selects locks. A nil LockFilter selects none.
type LockFilter func(*Lock) bool

// getUnloadedLockValue returns the chunked value of the key's lock if isSelected accepts that lock.
func (k *KeyState) getUnloadedLockValue(isSelected LockFilter) (_ Value, isFound bool) {
	if lock := k.lock; lock != nil && isSelected != nil && lock.Value.isChunked() && len(lock.Value.data) != lock.Value.length && isSelected(lock) {
		return lock.Value, true
	}
	return Value{}, false
}

// LoadVersionValues loads the values of the stored versions at ts and of the locks that isUsed
// selects, in order, until it has loaded maxBytes. It omits the versions whose excerpts usesExcerpt accepts.
// It returns how many of states it has covered, which is at least one. The heads must be set.
func LoadVersionValues(store StoreReader, states []*KeyState, ts uint64, isUsed LockFilter, usesExcerpt ExcerptFilter, maxBytes int) (int, error) {
	loader := chunkLoader{store: store}
	for index, state := range states {
		if maxBytes <= 0 {
			return index, loader.flush()
		}
		if value, isFound := state.getUnloadedLockValue(isUsed); isFound {
			// Other commands share the lock.
			lock := *state.lock
			state.lock, maxBytes = &lock, maxBytes-value.length
			if err := loader.add(state.Keyspace, state.Key, &lock.Value); err != nil {
				return 0, err
			}
		}
		version, err := state.seekStored(store, 0, ts, true)
		if err != nil {
			return 0, err
		}
		if version == nil || len(version.Value.data) == version.Value.length || version.Value.GetExcerptRow(state.Key, usesExcerpt) != nil {
			continue
		}
		maxBytes -= version.Value.length
		if err := loader.add(state.Keyspace, state.Key, &version.Value); err != nil {
			return 0, err
		}
	}
	return len(states), loader.flush()
}
