package mvcc

import (
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// chunkReadBytes bounds the chunk bytes that one store read asks for.
const chunkReadBytes = 2 << 20

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// extendChecksum returns the checksum of content after chunk is appended to it. That of no content is 0.
func extendChecksum(checksum uint32, chunk []byte) uint32 {
	return crc32.Update(checksum, checksumTable, chunk)
}

// ValueLimiter is implemented by a StoreReader that bounds the memory of values.
type ValueLimiter interface {
	// ReserveValue is called before a chunked value of length bytes is allocated.
	ReserveValue(length int) error
}

// ChunkCache is implemented by a StoreReader that keeps chunks in memory.
type ChunkCache interface {
	// CopyChunk fills target with the chunk at the store key, and reports false if it lacks it.
	CopyChunk(target, key []byte) bool
	// AddChunk offers the content that the store key has, or will have if it is ever committed.
	AddChunk(key, chunk []byte)
}

// LastChunksBytes bounds the result of MakeLastChunksQuery. It fits one reply of FoundationDB.
const LastChunksBytes = 4 * maxChunkBytes

// MakeLastChunksQuery returns the query for the last chunks of key, which usually belong to its newest value.
func MakeLastChunksQuery(keyspace Keyspace, key []byte) kv.Query {
	keys := kv.PrefixRange(makeEncodedKey(chunkTables[keyspace], key, 0))
	return kv.Query{Begin: keys.Begin, End: keys.End, Limit: LastChunksBytes / maxChunkBytes, Reverse: true}
}

// IsChunkKey reports whether storeKey is in a table of chunks.
func IsChunkKey(storeKey []byte) bool {
	return slices.Contains(chunkTables[:], storeKey[0])
}

// CacheChunks offers the batch's new chunks to cache.
func (b *Batch) CacheChunks(cache ChunkCache) {
	for _, chunk := range b.chunks {
		cache.AddChunk(chunk.Key, chunk.Value)
	}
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
// A value gets its content only once that is complete, because its record can outlive an error.
type chunkLoader struct {
	store   StoreReader
	queries []kv.Query
	// targets[i] is the part of a value's content that queries[i] reads.
	targets     [][]byte
	targetBytes int
	// pending are the values whose content the next flush completes.
	pending []pendingValue
}

type pendingValue struct {
	value *Value
	data  []byte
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
	data := make([]byte, value.length)
	cache, hasCache := l.store.(ChunkCache)
	for index := range value.countChunks() {
		offset := index * value.chunkBytes
		target := data[offset:min(offset+value.chunkBytes, value.length)]
		chunkKey := makeChunkKey(prefix, index)
		if hasCache && cache.CopyChunk(target, chunkKey) {
			continue
		}
		l.queries = append(l.queries, kv.Query{Begin: chunkKey})
		l.targets = append(l.targets, target)
		if l.targetBytes += len(target); l.targetBytes >= chunkReadBytes {
			if err := l.flush(); err != nil {
				return err
			}
		}
	}
	l.pending = append(l.pending, pendingValue{value, data})
	return nil
}

func (l *chunkLoader) flush() error {
	if err := l.readTargets(); err != nil {
		return err
	}
	for _, pending := range l.pending {
		if value := pending.value; value.checksum != 0 && extendChecksum(0, pending.data) != value.checksum {
			return fmt.Errorf("%w: value %v of %d bytes does not match its checksum", ErrCorrupt, value.chunks, value.length)
		}
		pending.value.data = pending.data
	}
	l.pending = l.pending[:0]
	return nil
}

func (l *chunkLoader) readTargets() error {
	if len(l.queries) == 0 {
		return nil
	}
	results, err := l.store.ReadStore(l.queries)
	if err != nil {
		return err
	}
	cache, hasCache := l.store.(ChunkCache)
	for index, result := range results {
		if len(result.Pairs) == 0 {
			return ErrValueMissing
		}
		chunk, target := result.Pairs[0].Value, l.targets[index]
		if len(chunk) != len(target) {
			return fmt.Errorf("%w: chunk has %d bytes, expected %d", ErrCorrupt, len(chunk), len(target))
		}
		if copy(target, chunk); hasCache {
			cache.AddChunk(l.queries[index].Begin, chunk)
		}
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
