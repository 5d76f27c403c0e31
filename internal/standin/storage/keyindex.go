package storage

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const leafCapacity = 128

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
	// lowerBounds[i] is the smallest key that can fall in leaves[i].
	lowerBounds [][]byte
	leaves      []*leaf
	keyCount    int
}

// indexPosition is a slot of a leaf. It is valid while keyCount is unchanged.
type indexPosition struct{ leaf, slot int }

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

// search returns the position of the first key at or above key within the leaf
// that covers key. The slot can equal the leaf's count. The index must have a leaf.
func (x *keyIndex) search(key []byte) indexPosition {
	low, high := 1, len(x.leaves)
	for low < high {
		if middle := (low + high) / 2; bytes.Compare(x.lowerBounds[middle], key) <= 0 {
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

// insert adds a key that is not yet in the index.
func (x *keyIndex) insert(key []byte, recordID uint32) {
	if len(x.leaves) == 0 {
		x.lowerBounds, x.leaves = [][]byte{nil}, []*leaf{{}}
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
	x.lowerBounds = slices.Insert(x.lowerBounds, index+1, bytes.Clone(x.getKey(upper.recordIDs[0])))
	x.updatePrefix(index)
	x.updatePrefix(index + 1)
}

func (x *keyIndex) updatePrefix(index int) {
	if index+1 == len(x.leaves) {
		return
	}
	node := x.leaves[index]
	if length := getCommonPrefixLength(x.lowerBounds[index], x.lowerBounds[index+1]); length != node.prefixLength {
		node.prefixLength = length
		for slot, recordID := range node.recordIDs[:node.count] {
			node.abbreviations[slot] = abbreviateKey(x.getKey(recordID), length)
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
