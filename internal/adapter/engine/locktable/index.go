package locktable

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/parvane/kvbridge/internal/adapter/engine/future"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// The indexes of an engine share 1/indexBudgetDivisor of Budget.LimitBytes, in addition to it, and at least
	// minIndexBudgetBytes. Each part of an index stays below what is still free, which leaves room for other regions.
	indexBudgetDivisor  = 8
	minIndexBudgetBytes = 1 << 20
	// MaxIndexedKeyCount bounds the keys that an Index lists for one transaction, each of which costs a search one query.
	MaxIndexedKeyCount = 4096

	keyOverheadBytes         = 48
	transactionOverheadBytes = 320
)

// GetIndexBytes returns the estimated memory of the indexes of spilled tables.
func (b *Budget) GetIndexBytes() int64 { return b.indexBytes.Load() }

func (b *Budget) getFreeIndexBytes() int64 {
	return max(b.LimitBytes/indexBudgetDivisor, minIndexBudgetBytes) - b.indexBytes.Load()
}

// Index locates the locks of a transaction in a spilled Table, and has the same synchronization. It consists of
// the Blocks of a scan that starts after Table.StartIndex, and of the keys that have been locked since that call.
// Its spans can hold any other locks, and can have lost those of the transaction, so the caller must read them.
type Index struct {
	// Built is resolved after Finish, or with the error of the scan.
	Built future.Future
	// LastUseTime and Queries are for the caller. Queries bounds the store reads of all searches.
	LastUseTime time.Time
	Queries     *semaphore.Weighted

	budget *Budget
	// parts cover disjoint spans.
	parts        []*Blocks
	transactions map[uint64]*transactionKeys
	// minOmittedTS is the least start timestamp for which transactions had no room.
	minOmittedTS uint64
	keyBytes     int64
	isReleased   bool
}

// transactionKeys are the keys that one transaction has locked since the start of an Index, and not yet released.
type transactionKeys struct {
	keys map[string]struct{}
	// isIncomplete means that keys had no room. replacesBlocks means that it also has the keys from before the start.
	isIncomplete, replacesBlocks bool
}

// StartIndex replaces t.Index with one that lacks its Blocks. The table must be spilled.
func (t *Table[Write]) StartIndex() {
	t.ReleaseIndex()
	t.Index = &Index{budget: t.Budget, transactions: map[uint64]*transactionKeys{}, minOmittedTS: math.MaxUint64}
}

// ReleaseIndex removes t.Index, if there is one. It stays valid for the reads that have already begun.
func (t *Table[Write]) ReleaseIndex() {
	if x := t.Index; x != nil {
		x.addBytes(-x.keyBytes)
		t.Index, x.isReleased = nil, true
		x.Finish(x.parts)
	}
}

func (x *Index) addBytes(byteCount int64) {
	x.keyBytes += byteCount
	x.budget.indexBytes.Add(byteCount)
}

// Finish takes the result of the scan.
func (x *Index) Finish(parts []*Blocks) {
	if x.parts = parts; x.isReleased {
		for _, blocks := range parts {
			blocks.Release()
		}
	}
}

// listHolders returns the start timestamps of lock, which can be nil, in ascending order.
func listHolders(startTimestamps []uint64, lock *mvcc.Lock) []uint64 {
	if lock == nil {
		return nil
	} else if lock.Type != mvcc.LockShared {
		return append(startTimestamps, lock.StartTS)
	}
	for _, member := range lock.Members {
		startTimestamps = append(startTimestamps, member.StartTS)
	}
	slices.Sort(startTimestamps)
	return startTimestamps
}

// ChangeLock records that lock has replaced previous at key. Both can be nil.
func (x *Index) ChangeLock(key []byte, previous, lock *mvcc.Lock) {
	previousHolders, holders := listHolders(make([]uint64, 0, 1), previous), listHolders(make([]uint64, 0, 1), lock)
	for _, startTS := range previousHolders {
		if _, isKept := slices.BinarySearch(holders, startTS); !isKept {
			x.removeKey(key, startTS)
		}
	}
	for _, startTS := range holders {
		if _, isKept := slices.BinarySearch(previousHolders, startTS); !isKept {
			x.addKey(key, startTS)
		}
	}
}

func (x *Index) isFull() bool { return x.keyBytes > x.budget.getFreeIndexBytes() }

func (x *Index) getOrAddTransaction(startTS uint64) *transactionKeys {
	if x.transactions[startTS] == nil {
		x.transactions[startTS] = &transactionKeys{}
		x.addBytes(transactionOverheadBytes)
	}
	return x.transactions[startTS]
}

func (x *Index) addKey(key []byte, startTS uint64) {
	if x.transactions[startTS] == nil && (startTS >= x.minOmittedTS || x.isFull()) {
		x.minOmittedTS = min(x.minOmittedTS, startTS, math.MaxUint64-1)
		return
	}
	transaction := x.getOrAddTransaction(startTS)
	switch _, isKnown := transaction.keys[string(key)]; {
	case isKnown || transaction.isIncomplete:
	case len(transaction.keys) == MaxIndexedKeyCount || x.isFull():
		for key := range transaction.keys {
			x.addBytes(-int64(len(key) + keyOverheadBytes))
		}
		*transaction = transactionKeys{isIncomplete: true}
	default:
		if transaction.keys == nil {
			transaction.keys = map[string]struct{}{}
		}
		transaction.keys[string(key)] = struct{}{}
		x.addBytes(int64(len(key) + keyOverheadBytes))
	}
}

func (x *Index) removeKey(key []byte, startTS uint64) {
	transaction := x.transactions[startTS]
	if transaction == nil {
		return
	} else if _, isKnown := transaction.keys[string(key)]; !isKnown {
		return
	}
	delete(transaction.keys, string(key))
	if x.addBytes(-int64(len(key) + keyOverheadBytes)); len(transaction.keys) > 0 {
		return
	}
	if transaction.keys = nil; !transaction.replacesBlocks {
		delete(x.transactions, startTS)
		x.addBytes(-transactionOverheadBytes)
	}
}

// SetFoundKeys takes all keys at which a search of the whole region has found a lock of the transaction startTS.
// Later searches read only those that are still locked, so that a repeated resolution costs no store read.
func (x *Index) SetFoundKeys(startTS uint64, keys [][]byte) {
	byteCount := int64(transactionOverheadBytes)
	for _, key := range keys {
		byteCount += int64(len(key) + keyOverheadBytes)
	}
	// Half of the room remains for ChangeLock, whose omissions cost a scan.
	if x.isReleased || !x.Covers([]uint64{startTS}) || 2*(x.keyBytes+byteCount) > x.budget.getFreeIndexBytes() {
		return
	}
	// The keys of a later search can have been released since, and would then remain.
	if transaction := x.getOrAddTransaction(startTS); !transaction.replacesBlocks {
		transaction.replacesBlocks = true
		for _, key := range keys {
			x.addKey(key, startTS)
		}
	}
}

// Covers reports whether the index has recorded each lock of the transactions since its start.
func (x *Index) Covers(startTimestamps []uint64) bool {
	return !slices.ContainsFunc(startTimestamps, func(startTS uint64) bool {
		if transaction := x.transactions[startTS]; transaction != nil {
			return transaction.isIncomplete
		}
		return x.minOmittedTS != math.MaxUint64 && startTS >= x.minOmittedTS
	})
}

// Search is the part of an Index that concerns some transactions. It is immutable.
type Search struct {
	parts []*Blocks
	// startTimestamps are the transactions that need parts.
	startTimestamps []uint64
	keys            []string
}

// MakeSearch requires Finish and Covers.
func (x *Index) MakeSearch(startTimestamps []uint64) *Search {
	search := &Search{parts: x.parts}
	for _, startTS := range startTimestamps {
		transaction := x.transactions[startTS]
		if transaction == nil || !transaction.replacesBlocks {
			search.startTimestamps = append(search.startTimestamps, startTS)
		}
		if transaction != nil {
			search.keys = slices.AppendSeq(search.keys, maps.Keys(transaction.keys))
		}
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
	for _, startTS := range s.startTimestamps {
		for _, blocks := range s.parts {
			spans = blocks.appendSpans(spans, bounds, startTS)
		}
	}
	for _, key := range s.keys {
		end := kv.KeyAfter([]byte(key))
		spans = append(spans, LockSpan{Span: mvcc.Span{Start: end[:len(key):len(key)], End: end}, LockCount: 1})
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
