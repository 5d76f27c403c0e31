package locktable

import (
	"bytes"
	"math"
	"math/bits"
	"slices"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// minBlockLockCount is about the factor by which a search reads too many locks, if transactions alternate key by key.
	minBlockLockCount = 8
	// minBlocksBytes is what the Blocks of a region can take although the budget is exhausted.
	minBlocksBytes = 4 << 10

	blockOverheadBytes = 48
	groupOverheadBytes = 64
	postingBytes       = 6
)

// Blocks divides the locks that a scan has found into blocks of consecutive keys, and lists the blocks of each
// transaction. Adjacent locks of one transaction take one block, however many they are. Beyond its share of the
// budget it merges blocks or transactions, so that a search reads more locks of others but misses none.
type Blocks struct {
	budget *Budget
	blocks []block
	// groups maps a masked hash of the start timestamp to ascending indexes of blocks.
	groups    map[uint64][]uint32
	groupMask uint64
	// blockLockCount is the size at which a block of several transactions ends.
	blockLockCount int
	lastKey        []byte
	// soleStartTS is the only transaction of the last block, or sharedSetGroup.
	soleStartTS uint64
	byteCount   int64
}

// block ends where the next one starts.
type block struct {
	start     []byte
	lockCount int
}

// NewBlocks returns empty Blocks. The caller must pass them to Index.Finish or call Release.
func NewBlocks(budget *Budget) *Blocks {
	return &Blocks{budget: budget, groups: map[uint64][]uint32{}, groupMask: math.MaxUint64, blockLockCount: minBlockLockCount}
}

// Release returns the memory to the budget. Searches can continue.
func (b *Blocks) Release() { b.addBytes(-b.byteCount) }

func (b *Blocks) addBytes(byteCount int64) {
	b.byteCount += byteCount
	b.budget.indexBytes.Add(byteCount)
}

// hashStartTS is a bijection whose low bits depend on all bits of startTS.
func hashStartTS(startTS uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	return bits.RotateLeft64((startTS^startTS>>32)*multiplier, 32)
}

// Add takes the next lock in ascending order of keys.
func (b *Blocks) Add(key []byte, lock *mvcc.Lock) {
	startTS := getGroupKey(lock)
	if startTS != b.soleStartTS {
		b.soleStartTS = sharedSetGroup
	}
	if len(b.blocks) == 0 || b.soleStartTS == sharedSetGroup && b.blocks[len(b.blocks)-1].lockCount >= b.blockLockCount {
		start := bytes.Clone(findSeparator(b.lastKey, key))
		b.blocks, b.soleStartTS = append(b.blocks, block{start: start}), startTS
		b.addBytes(int64(len(start) + blockOverheadBytes))
	}
	b.blocks[len(b.blocks)-1].lockCount++
	b.lastKey = append(b.lastKey[:0], key...)
	if lock.Type != mvcc.LockShared {
		b.addPosting(startTS)
	}
	for _, member := range lock.Members {
		b.addPosting(member.StartTS)
	}
	for b.byteCount > max(minBlocksBytes, b.budget.getFreeIndexBytes()) && (len(b.blocks) > 1 || len(b.groups) > 1) {
		b.coarsen()
	}
}

// findSeparator returns the shortest prefix of key that is above previousKey. For the first key, that is key itself.
func findSeparator(previousKey, key []byte) []byte {
	if len(previousKey) == 0 {
		return key
	}
	length := 0
	for length < len(previousKey) && previousKey[length] == key[length] {
		length++
	}
	return key[:length+1]
}

func (b *Blocks) addPosting(startTS uint64) {
	group, blockIndex := hashStartTS(startTS)&b.groupMask, uint32(len(b.blocks)-1)
	postings := b.groups[group]
	if len(postings) == 0 {
		b.addBytes(groupOverheadBytes)
	} else if postings[len(postings)-1] == blockIndex {
		return
	}
	b.groups[group] = append(postings, blockIndex)
	b.addBytes(postingBytes)
}

// coarsen halves the count of groups if those take much of the memory, and otherwise the count of blocks.
func (b *Blocks) coarsen() {
	blockShift := 0
	if len(b.groups) > 1 && (len(b.blocks) == 1 || int64(3*len(b.groups)*groupOverheadBytes) > b.byteCount) {
		b.groupMask = 1<<(bits.Len(uint(len(b.groups)))-2) - 1
	} else {
		blockShift = 1
		b.mergeBlockPairs()
	}
	groups := map[uint64][]uint32{}
	for group, postings := range b.groups {
		groups[group&b.groupMask] = append(groups[group&b.groupMask], postings...)
	}
	byteCount := 0
	for group, postings := range groups {
		for index := range postings {
			postings[index] >>= blockShift
		}
		slices.Sort(postings)
		groups[group] = slices.Clone(slices.Compact(postings))
		byteCount += groupOverheadBytes + postingBytes*len(groups[group])
	}
	for _, block := range b.blocks {
		byteCount += len(block.start) + blockOverheadBytes
	}
	b.groups = groups
	b.addBytes(int64(byteCount) - b.byteCount)
}

func (b *Blocks) mergeBlockPairs() {
	merged := make([]block, (len(b.blocks)+1)/2)
	for index, block := range b.blocks {
		if merged[index/2].lockCount += block.lockCount; index%2 == 0 {
			merged[index/2].start = block.start
		}
	}
	b.blocks, b.blockLockCount, b.soleStartTS = merged, min(2*b.blockLockCount, math.MaxInt32), sharedSetGroup
}

// appendSpans appends the blocks of the transaction startTS that overlap bounds, and joins adjacent ones.
func (b *Blocks) appendSpans(spans []LockSpan, bounds mvcc.Span, startTS uint64) []LockSpan {
	postings := b.groups[hashStartTS(startTS)&b.groupMask]
	for index, blockIndex := range postings {
		span := LockSpan{Span: mvcc.Span{Start: b.blocks[blockIndex].start}, LockCount: b.blocks[blockIndex].lockCount}
		if int(blockIndex)+1 < len(b.blocks) {
			span.End = b.blocks[blockIndex+1].start
		} else {
			span.End = kv.KeyAfter(b.lastKey)
		}
		switch {
		case bytes.Compare(span.End, bounds.Start) <= 0:
		case index > 0 && len(spans) > 0 && bytes.Equal(spans[len(spans)-1].End, span.Start):
			spans[len(spans)-1].extend(span)
		default:
			spans = append(spans, span)
		}
	}
	return spans
}
