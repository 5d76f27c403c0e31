package overlay

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/google/btree"

	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	treeDegree = 12
	// prefixWordCount covers the part of TiDB's row and index keys that usually differs.
	prefixWordCount = 5
	// maxPendingCount is the size of a batch of insertions. See journal/stand-in-rate.md.
	maxPendingCount = 256
)

// record is the latest logged mutation of a store key.
type record struct {
	kv.Mutation
	sequence uint64
	// absentEpoch, if it equals Overlay.epoch+1, means that the tables lack the key.
	absentEpoch uint64
	// position is one more than the mutation's index in its entry, or 0 if the store may lack that entry.
	position int
}

func (r *record) getBytes() int {
	if r == nil {
		return 0
	}
	return len(r.Key) + len(r.Value)
}

// item holds the zero-padded start of its record's key, so that most comparisons follow no pointer.
type item struct {
	prefix [prefixWordCount]uint64
	*record
}

func makeItem(r *record) item {
	var padded [8 * prefixWordCount]byte
	copy(padded[:], r.Key)
	result := item{record: r}
	for index := range result.prefix {
		result.prefix[index] = binary.BigEndian.Uint64(padded[8*index:])
	}
	return result
}

func makeProbe(key []byte) item {
	return makeItem(&record{Mutation: kv.Mutation{Key: key}})
}

func isLess(a, b item) bool {
	for index := range a.prefix {
		if a.prefix[index] != b.prefix[index] {
			return a.prefix[index] < b.prefix[index]
		}
	}
	return bytes.Compare(a.Key, b.Key) < 0
}

type tree = btree.BTreeG[item]

var (
	freeNodes = btree.NewFreeListG[item](btree.DefaultFreeListSize)
	hashSeed  = maphash.MakeSeed()
)

func hashKey(key []byte) uint64 {
	return maphash.Bytes(hashSeed, key)
}

// table holds the mutations of one mvcc.TableClass. A single insertion misses the
// processor's cache at every level of the tree, so mutations enter it in batches.
type table struct {
	// items is nil if it would be empty.
	items *tree
	// pending lists, oldest first, the mutations that are newer than items, and pendingHashes their keys' hashes.
	pending       []item
	pendingHashes []uint32
}

func (t *table) addPending(r *record) {
	t.pending, t.pendingHashes = append(t.pending, makeItem(r)), append(t.pendingHashes, uint32(hashKey(r.Key)))
}

// findPending returns the latest mutation of key in t.pending, or nil.
func (t *table) findPending(key []byte) *record {
	keyHash := uint32(hashKey(key))
	for index, pendingHash := range slices.Backward(t.pendingHashes) {
		if pendingHash == keyHash && bytes.Equal(t.pending[index].Key, key) {
			return t.pending[index].record
		}
	}
	return nil
}

// findRecord returns the latest mutation of key, or nil.
func (t *table) findRecord(key []byte) *record {
	if pending := t.findPending(key); pending != nil || t.items == nil {
		return pending
	}
	found, _ := t.items.Get(makeProbe(key))
	return found.record
}
