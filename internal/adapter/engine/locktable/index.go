package locktable

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine/future"
	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// The indexes of an engine share 1/indexBudgetDivisor of Budget.LimitBytes, in addition to it, and at least
	// minIndexBudgetBytes. Each part of an index stays below what is still free, which leaves room for other regions.
	indexBudgetDivisor  = 8
	minIndexBudgetBytes = 1 << 20
	// maxLaterKeyCount bounds the keys that an Index lists for one transaction, each of which costs a search one query.
	maxLaterKeyCount = 4096
)

// GetIndexBytes returns the estimated memory of the indexes of spilled tables.
func (b *Budget) GetIndexBytes() int64 { return b.indexBytes.Load() }

func (b *Budget) getFreeIndexBytes() int64 {
	return max(b.LimitBytes/indexBudgetDivisor, minIndexBudgetBytes) - b.indexBytes.Load()
}

// Index locates the locks of a transaction in a spilled Table, and has the same synchronization. It consists of the
// Blocks of one scan, which starts after Table.StartIndex, and of the keys that have been locked since that call.
//
// It ignores the release of locks. So its spans can hold any other locks, and the caller must read them.
type Index struct {
	// Built is resolved after Finish, or with the error of the scan.
	Built future.Future
	// LastUseTime is maintained by the caller.
	LastUseTime time.Time

	budget *Budget
	blocks *Blocks
	later  map[uint64]laterKeys
	// minOmittedTS is the least start timestamp for which later had no room.
	minOmittedTS uint64
	laterBytes   int64
	isReleased   bool
}

// laterKeys are the keys that one transaction has locked since the start of an Index.
type laterKeys struct {
	// encoded has each key after its length.
	encoded      []byte
	count        int
	isIncomplete bool
}

// StartIndex replaces t.Index with one that lacks its Blocks. The table must be spilled.
func (t *Table[Write]) StartIndex() {
	t.ReleaseIndex()
	t.Index = &Index{budget: t.Budget, later: map[uint64]laterKeys{}, minOmittedTS: math.MaxUint64}
}

// ReleaseIndex removes t.Index, if there is one. It stays valid for the reads that have already begun.
func (t *Table[Write]) ReleaseIndex() {
	if x := t.Index; x != nil {
		if x.addBytes(-x.laterBytes); x.blocks != nil {
			x.blocks.Release()
		}
		t.Index, x.isReleased = nil, true
	}
}

func (x *Index) addBytes(byteCount int64) {
	x.laterBytes += byteCount
	x.budget.indexBytes.Add(byteCount)
}

// Finish takes the result of the scan.
func (x *Index) Finish(blocks *Blocks) {
	if x.blocks = blocks; x.isReleased {
		blocks.Release()
	}
}

// AddLock records that key, which had the lock previous, has got lock. Both can be nil.
func (x *Index) AddLock(key []byte, previous, lock *mvcc.Lock) {
	switch {
	case lock == nil:
	case lock.Type != mvcc.LockShared:
		if previous == nil || previous.Type == mvcc.LockShared || previous.StartTS != lock.StartTS {
			x.addKey(key, lock.StartTS)
		}
	default:
		isKnown := map[uint64]bool{}
		if previous != nil {
			for _, member := range previous.Members {
				isKnown[member.StartTS] = true
			}
		}
		for _, member := range lock.Members {
			if !isKnown[member.StartTS] {
				x.addKey(key, member.StartTS)
			}
		}
	}
}

func (x *Index) addKey(key []byte, startTS uint64) {
	keys, isFound := x.later[startTS]
	isFull, capacity := x.laterBytes > x.budget.getFreeIndexBytes(), cap(keys.encoded)
	switch {
	case keys.isIncomplete || startTS >= x.minOmittedTS:
		return
	case isFull && !isFound:
		x.minOmittedTS = startTS
		return
	case isFull || keys.count == maxLaterKeyCount:
		keys = laterKeys{isIncomplete: true}
	default:
		keys.encoded, keys.count = binaryreader.AppendPrefixed(keys.encoded, key), keys.count+1
	}
	if !isFound {
		x.addBytes(2 * groupOverheadBytes)
	}
	x.later[startTS] = keys
	x.addBytes(int64(cap(keys.encoded) - capacity))
}

// Covers reports whether the index has recorded each lock of the transactions since its start.
func (x *Index) Covers(startTimestamps []uint64) bool {
	return !slices.ContainsFunc(startTimestamps, func(startTS uint64) bool {
		return startTS >= x.minOmittedTS && x.minOmittedTS != math.MaxUint64 || x.later[startTS].isIncomplete
	})
}

// Search is the part of an Index that concerns some transactions. It is immutable.
type Search struct {
	blocks          *Blocks
	startTimestamps []uint64
	encodedKeys     [][]byte
}

// MakeSearch requires Finish and Covers. Its cost does not depend on the count of locks.
func (x *Index) MakeSearch(startTimestamps []uint64) *Search {
	search := &Search{blocks: x.blocks, startTimestamps: startTimestamps}
	for _, startTS := range startTimestamps {
		search.encodedKeys = append(search.encodedKeys, x.later[startTS].encoded)
	}
	return search
}

// LockSpan is a span of keys with a non-empty End.
type LockSpan struct {
	mvcc.Span
	// LockCount estimates the locks of all transactions in the span.
	LockCount int
}

// extend adds a span that starts within s or at its end.
func (s *LockSpan) extend(next LockSpan) {
	if bytes.Compare(next.End, s.End) > 0 {
		s.End, s.LockCount = next.End, s.LockCount+next.LockCount
	}
}

// ListSpans returns disjoint, ascending spans within bounds that hold all locks that the transactions have there.
func (s *Search) ListSpans(bounds mvcc.Span) []LockSpan {
	var spans []LockSpan
	for index, startTS := range s.startTimestamps {
		spans = s.blocks.appendSpans(spans, bounds, startTS)
		for reader := (binaryreader.Reader{Rest: s.encodedKeys[index]}); len(reader.Rest) > 0; {
			key := reader.ReadPrefixed()
			spans = append(spans, LockSpan{Span: mvcc.Span{Start: key, End: kv.KeyAfter(key)}, LockCount: 1})
		}
	}
	slices.SortFunc(spans, func(a, b LockSpan) int { return bytes.Compare(a.Start, b.Start) })
	merged := spans[:0]
	for _, span := range spans {
		switch span.Span = span.Intersect(bounds); {
		case span.IsEmpty():
		case len(merged) > 0 && bytes.Compare(span.Start, merged[len(merged)-1].End) <= 0:
			merged[len(merged)-1].extend(span)
		default:
			merged = append(merged, span)
		}
	}
	return merged
}
