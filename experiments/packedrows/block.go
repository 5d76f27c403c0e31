package main

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"sort"

	"github.com/minio/minlz"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// The first byte of a value.
const (
	putKind = iota
	deleteKind
	blockKind
)

const (
	blockHeaderBytes = 5
	// maxDecodedFactor bounds a block's decoded size relative to its stored size.
	maxDecodedFactor = 8
)

var (
	castagnoli      = crc32.MakeTable(crc32.Castagnoli)
	errCorruptBlock = errors.New("block has a wrong checksum")
)

// encodeBlock returns blockKind, a CRC-32C and the compressed pairs, whose keys share prefixes.
func encodeBlock(pairs []kv.Pair) []byte {
	plain := make([]byte, 0, countPairBytes(pairs)+4*len(pairs))
	var previous []byte
	for _, pair := range pairs {
		shared := 0
		for shared < min(len(previous), len(pair.Key)) && previous[shared] == pair.Key[shared] {
			shared++
		}
		plain = append(plain, byte(shared), byte(len(pair.Key)-shared))
		plain = binary.BigEndian.AppendUint16(plain, uint16(len(pair.Value)))
		plain, previous = append(append(plain, pair.Key[shared:]...), pair.Value...), pair.Key
	}
	block, err := minlz.AppendEncoded([]byte{blockKind, 0, 0, 0, 0}, plain, minlz.LevelFastest)
	if err != nil {
		panic(err) // plain exceeds minlz.MaxBlockSize
	}
	binary.BigEndian.PutUint32(block[1:], crc32.Checksum(block[blockHeaderBytes:], castagnoli))
	return block
}

// appendBlockPairs appends the pairs of block that lie in keys.
func (r *reader) appendBlockPairs(pairs []kv.Pair, block []byte, keys kv.Range) []kv.Pair {
	plain, err := minlz.Decode(nil, block[blockHeaderBytes:])
	if err != nil || binary.BigEndian.Uint32(block[1:]) != crc32.Checksum(block[blockHeaderBytes:], castagnoli) {
		r.err = cmp.Or(r.err, err, errCorruptBlock)
		return pairs
	}
	var key, keyBuffer []byte
	for len(plain) > 0 {
		keyEnd := 4 + int(plain[1])
		valueEnd := keyEnd + int(binary.BigEndian.Uint16(plain[2:]))
		if key = append(key[:plain[0]], plain[4:keyEnd]...); bytes.Compare(key, keys.End) >= 0 {
			break
		} else if bytes.Compare(key, keys.Begin) >= 0 {
			keyBuffer = append(keyBuffer, key...)
			pairs = append(pairs, kv.Pair{Key: keyBuffer[len(keyBuffer)-len(key):], Value: plain[keyEnd:valueEnd]})
		}
		plain = plain[valueEnd:]
	}
	return pairs
}

// decodeStored returns the heads and the blocks' rows that lie in keys. A head has a prefix of one byte.
func (r *reader) decodeStored(stored []kv.Pair, keys kv.Range) []kv.Pair {
	var heads, rows []kv.Pair
	for _, pair := range stored {
		if pair.Value[0] == blockKind {
			rows = r.appendBlockPairs(rows, pair.Value, keys)
		} else if keys.Contains(pair.Key[1:]) {
			heads = append(heads, kv.Pair{Key: pair.Key[1:], Value: pair.Value})
		}
	}
	if len(heads) == 0 {
		return rows
	}
	return mergePairs(rows, heads)
}

// blockInfo is the adapter's index entry of a block.
type blockInfo struct {
	lastKey  []byte
	rowCount int
	// mergeScale multiplies the merge threshold. Imports randomize it, so that merges are spread from the start.
	mergeScale float64
}

// blockList is a sorted list of disjoint blocks. A block's store key is prefix, its last key and a zero byte.
type blockList struct {
	prefix []byte
	blocks []blockInfo
}

func (l *blockList) encodeStoreKey(lastKey []byte) []byte {
	return slices.Concat(l.prefix, lastKey, []byte{0})
}

// findBlock returns the index of the first block whose last key is at least key.
func (l *blockList) findBlock(key []byte) int {
	return sort.Search(len(l.blocks), func(index int) bool { return bytes.Compare(l.blocks[index].lastKey, key) >= 0 })
}

// newQuery returns the range read of the blocks that can hold keys, or false if there is none.
func (l *blockList) newQuery(keys kv.Range) (kv.Query, bool) {
	first, last := l.findBlock(keys.Begin), min(l.findBlock(keys.End), len(l.blocks)-1)
	if first > last {
		return kv.Query{}, false
	}
	return kv.Query{Begin: slices.Concat(l.prefix, keys.Begin), End: kv.KeyAfter(l.encodeStoreKey(l.blocks[last].lastKey))}, true
}

// splitTail divides sorted pairs at the last key of the last block.
func (l *blockList) splitTail(pairs []kv.Pair) (covered, tail []kv.Pair) {
	if len(l.blocks) == 0 {
		return nil, pairs
	}
	index, _ := findPairIndex(pairs, kv.KeyAfter(l.blocks[len(l.blocks)-1].lastKey))
	return pairs[:index], pairs[index:]
}

// appendBlocks packs pairs into blocks of at most blockBytes each, and returns their writes.
func (l *blockList) appendBlocks(pairs []kv.Pair, blockBytes int, mergeScale float64) (mutations []kv.Mutation) {
	if len(pairs) == 0 {
		return nil
	}
	maxCount := max(1, maxDecodedFactor*blockBytes*len(pairs)/countPairBytes(pairs))
	for count := maxCount; len(pairs) > 0; {
		// The previous block's compression ratio predicts this one's.
		usedCount := min(count, len(pairs))
		block := encodeBlock(pairs[:usedCount])
		if count = min(maxCount, max(1, usedCount*(blockBytes-blockBytes/40)/len(block))); len(block) > blockBytes && usedCount > 1 {
			continue
		}
		lastKey := bytes.Clone(pairs[usedCount-1].Key)
		l.blocks = append(l.blocks, blockInfo{lastKey, usedCount, mergeScale})
		mutations, pairs = append(mutations, kv.Mutation{Key: l.encodeStoreKey(lastKey), Value: block}), pairs[usedCount:]
	}
	return mutations
}
