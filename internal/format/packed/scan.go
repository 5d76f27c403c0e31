package packed

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/parvane/kvbridge/internal/format/block"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// A range query reads a segment in windows. The indexes give a window's bound and its
// blocks in every run, so that one round trip fetches about as many rows as the query needs.

const (
	// defaultByteLimit replaces a kv.Query.ByteLimit of 0.
	defaultByteLimit = 80_000
	// maxWindowBytes bounds the decoded rows of a window, apart from the last block of each run.
	maxWindowBytes = 1 << 20
	// Each further window of a query is 1<<growthShift times as large as its missing rows need, because many are deleted.
	growthShift    = 2
	maxGrowthShift = 16
	// A window starts anywhere in a run's first block. It counts on 1/firstBlockDivisor
	// of that block, because another round trip costs far more than another block.
	firstBlockDivisor = 8
	// largeRowCount distinguishes the pages of long scans.
	largeRowCount = 256
	// A result is copied if it would keep more than maxPinnedRatio times its size in memory.
	maxPinnedRatio = 4
)

// scanState is the progress of a range query.
type scanState struct {
	resultBytes, windowCount int
	// plannedRowCount is the number of rows that the window is meant to have.
	plannedRowCount int
	// tiers are the runs of the window in task.part, or nil before it is planned.
	tiers []tier
}

// tier is the blocks of one run in a window.
type tier struct {
	stored *sortedrun.Run
	run    *cachedRun
	// firstIndex is the first block in the query's order.
	firstIndex, blockCount int
	// bound is the last key of a block. The window's keys up to it, or in reverse those above it, need
	// no further block of the run. Before its first block it is the run's nearer bound, and nil after its last.
	bound []byte
	// blocks has nil for those that are not yet in memory.
	blocks []*block.Block
}

func (t *task) getDirection() int {
	if t.query.Reverse {
		return -1
	}
	return 1
}

// getMissing returns how many more rows and bytes the result can take.
func (t *task) getMissing() (rowCount, byteCount int) {
	return cmp.Or(t.query.Limit, math.MaxInt32) - len(t.result.Pairs), cmp.Or(t.query.ByteLimit, defaultByteLimit) - t.resultBytes
}

func (t *task) isFull() bool {
	rowCount, byteCount := t.getMissing()
	return rowCount <= 0 || byteCount <= 0
}

func (t *task) addPlainResult(result kv.Result) {
	if t.result.Pairs == nil {
		t.result.Pairs = result.Pairs
	} else {
		t.result.Pairs = append(t.result.Pairs, result.Pairs...)
	}
	if t.result.More, t.isDone = result.More, result.More || t.query.End == nil; !t.isDone {
		for _, pair := range result.Pairs {
			t.resultBytes += len(pair.Key) + len(pair.Value)
		}
		t.finishPart()
	}
}

// finishPart moves past the part, all of whose rows are in the result.
func (t *task) finishPart() {
	if t.hasPart = false; t.query.Reverse {
		t.query.End = t.part.Begin
	} else {
		t.query.Begin = t.part.End
	}
	// A large result that is mostly complete is not worth another round trip.
	missingRowCount, missingBytes := t.getMissing()
	isEnough := t.isFull() || missingBytes < t.resultBytes || largeRowCount <= len(t.result.Pairs) && missingRowCount < len(t.result.Pairs)
	if t.isDone = t.getKeys().IsEmpty(); !t.isDone && isEnough {
		t.isDone, t.result.More = true, true
	}
}

// scanSegment reads the next window, or else requests what it lacks and reports false.
func (r *reader) scanSegment(t *task) bool {
	if t.tiers == nil {
		if t.tiers = r.openTiers(t); t.tiers == nil {
			return false
		}
		t.planWindow()
	}
	isComplete := true
	for _, tier := range t.tiers {
		for position, rows := range tier.blocks {
			if id := (blockID{tier.run, tier.firstIndex + position*t.getDirection()}); rows == nil {
				if tier.blocks[position] = r.findBlock(id); tier.blocks[position] == nil {
					r.requestBlock(t.manifest, tier.stored, id)
					isComplete = false
				}
			}
		}
	}
	if isComplete {
		r.mergeWindow(t)
	}
	return isComplete
}

// openTiers returns the runs that overlap the part, without blocks. If an index is missing, it requests all and returns nil.
func (r *reader) openTiers(t *task) []tier {
	tiers, isComplete := make([]tier, 0, len(t.manifest.Runs)), true
	for index := range t.manifest.Runs {
		if stored := &t.manifest.Runs[index]; stored.Overlaps(t.part) {
			opened := tier{stored: stored, run: r.getRun(t.manifest, stored)}
			tiers, isComplete = append(tiers, opened), isComplete && opened.run != nil
		}
	}
	if !isComplete {
		return nil
	}
	return tiers
}

// planWindow shortens the part to a window and chooses its blocks. It repeatedly
// extends the run whose bound is nearest, until the blocks that it has passed have enough rows.
func (t *task) planWindow() {
	rowCount, byteCount := t.getMissing()
	shift := min(growthShift*t.windowCount, maxGrowthShift)
	rowCount, byteCount = min(rowCount, maxWindowBytes)<<shift, min(min(byteCount, maxWindowBytes)<<shift, maxWindowBytes)
	t.windowCount, t.plannedRowCount = t.windowCount+1, rowCount
	for index := range t.tiers {
		t.startTier(&t.tiers[index])
	}
	for nearest := t.findNearestTier(); nearest != nil; nearest = t.findNearestTier() {
		if nearest.blockCount > 0 {
			info := nearest.run.index.GetInfo(nearest.firstIndex + (nearest.blockCount-1)*t.getDirection())
			if nearest.blockCount == 1 {
				info.RowCount, info.DecodedBytes = 1+info.RowCount/firstBlockDivisor, info.DecodedBytes/firstBlockDivisor
			}
			if rowCount, byteCount = rowCount-info.RowCount, byteCount-info.DecodedBytes; rowCount <= 0 || byteCount <= 0 {
				if t.query.Reverse {
					t.part.Begin = kv.KeyAfter(nearest.bound)
				} else {
					t.part.End = kv.KeyAfter(nearest.bound)
				}
				break
			}
		}
		t.extendTier(nearest)
	}
	totalCount := 0
	for _, tier := range t.tiers {
		totalCount += tier.blockCount
	}
	blocks := make([]*block.Block, totalCount)
	for index := range t.tiers {
		tier := &t.tiers[index]
		tier.blocks, blocks = blocks[:tier.blockCount], blocks[tier.blockCount:]
	}
}

func (t *task) startTier(tier *tier) {
	if index := tier.run.index; t.query.Reverse {
		// The block after the one that ends with the part's last key has no row of the part.
		lastKey := bytes.TrimSuffix(t.part.End, []byte{0})
		tier.firstIndex, tier.bound = min(index.FindBlock(lastKey), index.GetBlockCount()-1), tier.stored.LastKey
	} else {
		tier.firstIndex, tier.bound = index.FindBlock(t.part.Begin), tier.stored.FirstKey
	}
}

// findNearestTier returns nil if no tier has a bound. Of equal bounds it returns the newest run's, whose row overrides the others.
func (t *task) findNearestTier() (nearest *tier) {
	for index := range t.tiers {
		if tier := &t.tiers[index]; tier.bound != nil && (nearest == nil || t.getDirection()*bytes.Compare(tier.bound, nearest.bound) < 0) {
			nearest = tier
		}
	}
	return nearest
}

// extendTier adds the tier's next block, or removes its bound if the part has no more of its rows.
func (t *task) extendTier(tier *tier) {
	index, blockIndex := tier.run.index, tier.firstIndex+tier.blockCount*t.getDirection()
	if blockIndex < 0 || blockIndex == index.GetBlockCount() {
		tier.bound = nil
		return
	}
	switch tier.blockCount++; {
	case !t.query.Reverse:
		tier.bound = index.GetLastKey(blockIndex)
	case blockIndex > 0:
		tier.bound = index.GetLastKey(blockIndex - 1)
	default:
		// Any key below the run's first will do, and this one is near.
		tier.bound = tier.stored.FirstKey[:len(tier.stored.FirstKey)-1]
	}
	if !t.part.Contains(tier.bound) {
		tier.bound = nil
	}
}

var mergers = sync.Pool{New: func() any { return new(block.Merger) }}

// mergeWindow adds the window's rows to the result, up to its limits.
func (r *reader) mergeWindow(t *task) {
	merger, _ := mergers.Get().(*block.Merger)
	defer mergers.Put(merger)
	merger.Reset(t.part, t.query.Reverse)
	pinnedBytes, hasBorrowed := 0, false
	for _, tier := range t.tiers {
		merger.AddTier(tier.blocks)
		for _, rows := range tier.blocks {
			pinnedBytes, hasBorrowed = pinnedBytes+rows.GetRowBytes(), hasBorrowed || slices.Contains(r.borrowed, rows)
		}
	}
	maxRowCount := merger.CountMaxRows()
	if rowCount := min(maxRowCount, t.plannedRowCount); rowCount > largeRowCount && r.observer != nil {
		r.observer.BeforeLongMerge(rowCount)
	}
	missingRowCount, missingBytes := t.getMissing()
	pairs, addedBytes := slices.Grow(t.result.Pairs, min(maxRowCount, missingRowCount)), 0
	firstIndex := len(pairs)
	row, hasRow := merger.Next()
	for ; hasRow && len(pairs)-firstIndex < missingRowCount && addedBytes < missingBytes; row, hasRow = merger.Next() {
		if len(row.Value) > 0 || r.keepsTombstones {
			pairs, addedBytes = append(pairs, row), addedBytes+len(row.Key)+len(row.Value)
		}
	}
	if addedBytes*maxPinnedRatio < pinnedBytes || hasBorrowed {
		copyPairs(pairs[firstIndex:], addedBytes)
	}
	if t.result.Pairs, t.resultBytes, t.tiers = pairs, t.resultBytes+addedBytes, nil; hasRow {
		t.isDone, t.result.More = true, true
	} else {
		t.finishPart()
	}
}

// copyPairs moves the keys and values, which have byteCount bytes, to one new buffer.
func copyPairs(pairs []kv.Pair, byteCount int) {
	buffer := make([]byte, byteCount)
	moveBytes := func(data []byte) (moved []byte) {
		length := copy(buffer, data)
		moved, buffer = buffer[:length:length], buffer[length:]
		return moved
	}
	for index, pair := range pairs {
		pairs[index] = kv.Pair{Key: moveBytes(pair.Key), Value: moveBytes(pair.Value)}
	}
}
