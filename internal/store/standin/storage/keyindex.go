package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

const leafCapacity = 64

// leaf holds sorted record IDs and no pointer, so the collector does not scan it.
type leaf struct {
	count int
	// prefixLength is the length of the prefix shared by every key that can fall in this leaf.
	prefixLength int
	// abbreviations holds the 8 key bytes after the prefix. They decide most
	// comparisons without a cache miss on the key.
	abbreviations [leafCapacity]uint64
	recordIDs     [leafCapacity]uint32
}

// keyIndex orders the distinct keys of a generation. It is a B+tree with two
// levels, which is enough for the bounded size of a generation.
type keyIndex struct {
	getKey func(recordID uint32) []byte
	// lowerBounds[i] starts the smallest key that can fall in leaves[i]. Keys are
	// never removed, so that is the first key of every leaf but leaves[0].
	lowerBounds []keyPrefix
	leaves      []*leaf
	keyCount    int
}

// indexPosition is a slot of a leaf. It is valid while keyCount is unchanged.
type indexPosition struct{ leaf, slot int }

// keyPrefix holds the first 48 bytes of a key, padded with zeros, in big-endian words.
type keyPrefix [6]uint64

func newKeyPrefix(key []byte) (prefix keyPrefix) {
	for index := 0; index < len(prefix) && 8*index < len(key); index++ {
		prefix[index] = abbreviateKey(key, 8*index)
	}
	return prefix
}

// compare orders the keys of two prefixes, unless it returns 0.
func (p *keyPrefix) compare(other *keyPrefix) int {
	for index := range p {
		if p[index] != other[index] {
			return cmp.Compare(p[index], other[index])
		}
	}
	return 0
}

func abbreviateKey(key []byte, prefixLength int) uint64 {
	if len(key) >= prefixLength+8 {
		return binary.BigEndian.Uint64(key[prefixLength:])
	}
	var padded [8]byte
	copy(padded[:], key[prefixLength:])
	return binary.BigEndian.Uint64(padded[:])
}

func getCommonPrefixLength(first, second []byte) int {
	length := 0
	for length < len(first) && length < len(second) && first[length] == second[length] {
		length++
	}
	return length
}

func (x *keyIndex) getLowerBound(leafIndex int) []byte {
	if leafIndex == 0 {
		return nil
	}
	return x.getKey(x.leaves[leafIndex].recordIDs[0])
}

// search returns the position of the first key at or above key within the leaf
// that covers key. The slot can equal the leaf's count. The index must have a leaf.
func (x *keyIndex) search(key []byte) indexPosition {
	prefix, low, high := newKeyPrefix(key), 1, len(x.leaves)
	for low < high {
		middle := (low + high) / 2
		if order := x.lowerBounds[middle].compare(&prefix); order < 0 || order == 0 && bytes.Compare(x.getLowerBound(middle), key) <= 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	position := indexPosition{leaf: low - 1}
	node := x.leaves[position.leaf]
	abbreviation := abbreviateKey(key, node.prefixLength)
	for high = node.count; position.slot < high; {
		middle := (position.slot + high) / 2
		stored := node.abbreviations[middle]
		if stored < abbreviation || stored == abbreviation && bytes.Compare(x.getKey(node.recordIDs[middle]), key) < 0 {
			position.slot = middle + 1
		} else {
			high = middle
		}
	}
	return position
}

// isPastLimit reports whether the abbreviations prove that the key at position lies
// beyond limitKey in the direction of step. The search for startKey must have led to the leaf.
func (x *keyIndex) isPastLimit(position indexPosition, startKey, limitKey []byte, step int) bool {
	node := x.leaves[position.leaf]
	return position.slot >= 0 && position.slot < node.count && bytes.HasPrefix(limitKey, startKey[:node.prefixLength]) &&
		cmp.Compare(node.abbreviations[position.slot], abbreviateKey(limitKey, node.prefixLength)) == step
}

// insert adds a key that is not yet in the index.
func (x *keyIndex) insert(key []byte, recordID uint32) {
	if len(x.leaves) == 0 {
		x.lowerBounds, x.leaves = []keyPrefix{{}}, []*leaf{{}}
	}
	position := x.search(key)
	node, slot := x.leaves[position.leaf], position.slot
	copy(node.abbreviations[slot+1:node.count+1], node.abbreviations[slot:node.count])
	copy(node.recordIDs[slot+1:node.count+1], node.recordIDs[slot:node.count])
	node.abbreviations[slot], node.recordIDs[slot] = abbreviateKey(key, node.prefixLength), recordID
	node.count++
	x.keyCount++
	if node.count == leafCapacity {
		x.splitLeaf(position.leaf)
	}
}

func (x *keyIndex) splitLeaf(index int) {
	lower := x.leaves[index]
	lower.count = leafCapacity / 2
	upper := &leaf{count: leafCapacity / 2, prefixLength: lower.prefixLength}
	copy(upper.abbreviations[:], lower.abbreviations[lower.count:])
	copy(upper.recordIDs[:], lower.recordIDs[lower.count:])
	x.leaves = slices.Insert(x.leaves, index+1, upper)
	x.lowerBounds = slices.Insert(x.lowerBounds, index+1, newKeyPrefix(x.getLowerBound(index+1)))
	x.updatePrefix(index)
	x.updatePrefix(index + 1)
}

func (x *keyIndex) updatePrefix(index int) {
	if index+1 == len(x.leaves) {
		return
	}
	node := x.leaves[index]
	if length := getCommonPrefixLength(x.getLowerBound(index), x.getLowerBound(index+1)); length != node.prefixLength {
		node.prefixLength = length
		// Separate loops let the cache misses on the records, and then on the keys, overlap.
		var keys [leafCapacity][]byte
		for slot, recordID := range node.recordIDs[:node.count] {
			keys[slot] = x.getKey(recordID)
		}
		for slot, key := range keys[:node.count] {
			node.abbreviations[slot] = abbreviateKey(key, length)
		}
	}
}

// resolve moves a position that is just outside its leaf into the adjacent leaf,
// and returns the record there.
func (x *keyIndex) resolve(position *indexPosition) (recordID uint32, exists bool) {
	if position.slot < 0 {
		if position.leaf == 0 {
			return 0, false
		}
		position.leaf--
		position.slot = x.leaves[position.leaf].count - 1
	} else if position.slot == x.leaves[position.leaf].count {
		if position.leaf+1 == len(x.leaves) {
			return 0, false
		}
		*position = indexPosition{leaf: position.leaf + 1}
	}
	return x.leaves[position.leaf].recordIDs[position.slot], true
}
