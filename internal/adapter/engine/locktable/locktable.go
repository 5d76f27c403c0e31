// Package locktable keeps a region's locks and pending marks in memory. If the locks do not fit, an Index
// can locate those of each transaction in the store.
package locktable

import (
	"bytes"
	"maps"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/google/btree"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	// MaxLocksPerTransaction bounds what one transaction holds in one region's
	// table, so that memory does not grow with the size of a transaction.
	MaxLocksPerTransaction = 32 << 10
	// Values may take 1/valueBudgetDivisor of the budget; later ones are omitted.
	valueBudgetDivisor = 16
	// A table this small may exceed the budget by 1/overdraftDivisor, so that one
	// region full of locks does not make all others read theirs from the store.
	smallTableBytes  = 64 << 10
	overdraftDivisor = 8

	// A map never shrinks, so one that has held more than minShrunkEntryCount entries
	// is replaced at 1/shrinkDivisor of its peak.
	minShrunkEntryCount = 256
	shrinkDivisor       = 8

	lockEntryOverheadBytes = 160
	lockTreeDegree         = 16
	// maxUnorderedCount is the size up to which a scan examines all entries. A tree would cost the writes more.
	maxUnorderedCount = 64
	// sharedSetGroup is the transaction under which shared sets are indexed.
	sharedSetGroup = 0
)

var spillCounter = promauto.NewCounter(prometheus.CounterOpts{
	Name: "kvbridge_scheduler_lock_table_spills_total", Help: "Times that a region's locks did not fit in memory.",
})

// Budget accounts for the lock tables of an engine.
type Budget struct {
	LimitBytes            int64
	usedBytes, valueBytes atomic.Int64
	indexBytes            atomic.Int64
}

// GetUsedBytes returns the estimated memory of the locks.
func (b *Budget) GetUsedBytes() int64 {
	return b.usedBytes.Load()
}

// Table holds a region's pending marks and, unless it has spilled, an exact
// copy of its stored locks. It is not safe for concurrent use.
type Table[Write any] struct {
	Budget *Budget
	// IsSpilled means that the locks did not fit and must be read from the store.
	IsSpilled bool
	// Index is nil unless the table is spilled and has been searched. The caller passes it each change of a lock.
	Index *Index
	// If isOrdered is set, tree holds the same entries as the map; otherwise it is empty. A
	// search of the tree costs a cache miss for each comparison, so it serves only scans.
	isOrdered bool
	tree      *btree.BTreeG[lockItem[Write]]
	entries   map[string]*Entry[Write]
	// peakCount is the largest size that entries has had.
	peakCount    int
	transactions map[uint64]lockGroup[Write]
	// marked holds the entries that have a pending mark.
	marked                []*Entry[Write]
	usedBytes, valueBytes int64
}

type lockItem[Write any] struct {
	key   []byte
	entry *Entry[Write]
}

// Entry is the lock and the pending mark of one key.
type Entry[Write any] struct {
	Key  []byte
	Lock *mvcc.Lock
	// pending is the unpublished write that reads at or above pendingTS wait for.
	pending   *Write
	pendingTS uint64
	// markIndex is the position in Table.marked while pending is set.
	markIndex int
	// previous and next link the locks of one transaction.
	previous, next *Entry[Write]
}

type lockGroup[Write any] struct {
	first *Entry[Write]
	count int
}

// GetBlocker returns the write that a read at ts must wait for, or nil.
func (e *Entry[Write]) GetBlocker(ts uint64) *Write {
	if e.pendingTS <= ts {
		return e.pending
	}
	return nil
}

// Get returns the entry of key, or nil.
func (t *Table[Write]) Get(key []byte) *Entry[Write] {
	return t.entries[string(key)]
}

func (t *Table[Write]) getOrAdd(key []byte) *Entry[Write] {
	if entry := t.Get(key); entry != nil {
		return entry
	}
	entry := &Entry[Write]{Key: key}
	t.addEntry(entry)
	return entry
}

func (t *Table[Write]) addEntry(entry *Entry[Write]) {
	if t.tree == nil {
		t.tree = btree.NewG(lockTreeDegree, func(a, b lockItem[Write]) bool { return bytes.Compare(a.key, b.key) < 0 })
		t.entries, t.transactions = map[string]*Entry[Write]{}, map[uint64]lockGroup[Write]{}
	}
	key := entry.Key
	t.entries[unsafe.String(unsafe.SliceData(key), len(key))] = entry
	if t.isOrdered {
		t.tree.ReplaceOrInsert(lockItem[Write]{key: key, entry: entry})
	} else if len(t.entries) > maxUnorderedCount {
		t.ensureOrdered()
	}
	t.peakCount = max(t.peakCount, len(t.entries))
}

// ensureOrdered fills the tree, which is then maintained until the table is empty.
func (t *Table[Write]) ensureOrdered() {
	if !t.isOrdered {
		for _, entry := range t.entries {
			t.tree.ReplaceOrInsert(lockItem[Write]{key: entry.Key, entry: entry})
		}
		t.isOrdered = true
	}
}

func (t *Table[Write]) removeIfUnused(entry *Entry[Write]) {
	if entry.Lock != nil || entry.pending != nil {
		return
	}
	if delete(t.entries, string(entry.Key)); t.isOrdered {
		t.tree.Delete(lockItem[Write]{key: entry.Key})
		t.isOrdered = len(t.entries) > 0
	}
	if t.peakCount > minShrunkEntryCount && len(t.entries) < t.peakCount/shrinkDivisor {
		entries := make(map[string]*Entry[Write], len(t.entries))
		maps.Copy(entries, t.entries)
		t.entries, t.peakCount = entries, len(entries)
	}
}

// MarkPending makes reads of key at or above ts wait for write. It returns the
// entry to pass to ClearPending, or nil if write has marked the key before.
func (t *Table[Write]) MarkPending(key []byte, write *Write, ts uint64) *Entry[Write] {
	entry := t.getOrAdd(key)
	if entry.pending == write {
		entry.pendingTS = min(entry.pendingTS, ts)
		return nil
	}
	if entry.pending == nil {
		entry.markIndex, t.marked = len(t.marked), append(t.marked, entry)
	}
	entry.pending, entry.pendingTS = write, ts
	return entry
}

// ClearPending removes the mark of entry.
func (t *Table[Write]) ClearPending(entry *Entry[Write]) {
	if lastIndex := len(t.marked) - 1; entry.pending != nil {
		last := t.marked[lastIndex]
		t.marked[entry.markIndex], last.markIndex = last, entry.markIndex
		t.marked[lastIndex] = nil
		if t.marked = t.marked[:lastIndex]; lastIndex == 0 && cap(t.marked) > minShrunkEntryCount {
			t.marked = nil
		}
	}
	entry.pending = nil
	t.removeIfUnused(entry)
}

// SetLock records the stored lock of key, which may be nil.
func (t *Table[Write]) SetLock(key []byte, lock *mvcc.Lock) {
	if t.IsSpilled {
		return
	}
	entry := t.getOrAdd(key)
	t.unlink(entry)
	if lock == nil {
		t.removeIfUnused(entry)
		return
	}
	budget := t.Budget
	if _, valueBytes := lock.EstimateMemory(); valueBytes > 0 && budget.valueBytes.Load() > budget.LimitBytes/valueBudgetDivisor {
		lock = lock.OmitValue()
	}
	entry.Lock = lock
	group := t.transactions[getGroupKey(lock)]
	if entry.next = group.first; entry.next != nil {
		entry.next.previous = entry
	}
	t.transactions[getGroupKey(lock)] = lockGroup[Write]{first: entry, count: group.count + 1}

	limitBytes := budget.LimitBytes
	if t.usedBytes < smallTableBytes {
		limitBytes += limitBytes / overdraftDivisor
	}
	if t.updateByteCount(entry, 1) > limitBytes || group.count >= MaxLocksPerTransaction {
		spillCounter.Inc()
		t.Spill()
	}
}

func getGroupKey(lock *mvcc.Lock) uint64 {
	if lock.Type == mvcc.LockShared {
		return sharedSetGroup
	}
	return lock.StartTS
}

// updateByteCount adds (sign 1) or subtracts (sign -1) the entry's lock and returns the
// bytes that the engine then uses.
func (t *Table[Write]) updateByteCount(entry *Entry[Write], sign int64) int64 {
	lockBytes, valueBytes := entry.Lock.EstimateMemory()
	entryBytes := sign * int64(lockBytes+len(entry.Key)+lockEntryOverheadBytes)
	t.usedBytes, t.valueBytes = t.usedBytes+entryBytes, t.valueBytes+sign*int64(valueBytes)
	t.Budget.valueBytes.Add(sign * int64(valueBytes))
	return t.Budget.usedBytes.Add(entryBytes)
}

// unlink removes the entry's lock, if it has one.
func (t *Table[Write]) unlink(entry *Entry[Write]) {
	if entry.Lock == nil {
		return
	}
	t.updateByteCount(entry, -1)
	groupKey := getGroupKey(entry.Lock)
	group := t.transactions[groupKey]
	if entry.previous != nil {
		entry.previous.next = entry.next
	} else {
		group.first = entry.next
	}
	if entry.next != nil {
		entry.next.previous = entry.previous
	}
	entry.Lock, entry.previous, entry.next = nil, nil, nil
	if group.count--; group.count == 0 {
		delete(t.transactions, groupKey)
	} else {
		t.transactions[groupKey] = group
	}
}

// Spill drops the locks and the index, and keeps the pending marks. Its cost does not depend on the count of locks.
func (t *Table[Write]) Spill() {
	t.ReleaseIndex()
	t.Budget.usedBytes.Add(-t.usedBytes)
	t.Budget.valueBytes.Add(-t.valueBytes)
	*t = Table[Write]{Budget: t.Budget, IsSpilled: true, marked: t.marked}
	for _, entry := range t.marked {
		entry.Lock, entry.previous, entry.next = nil, nil, nil
		t.addEntry(entry)
	}
}

// RemoveLocks removes the locks in span. It spills the table instead if they are more than one transaction can hold.
func (t *Table[Write]) RemoveLocks(span mvcc.Span) {
	var entries []*Entry[Write]
	t.Visit(span, false, func(entry *Entry[Write]) bool {
		entries = append(entries, entry)
		return len(entries) <= MaxLocksPerTransaction
	})
	if len(entries) > MaxLocksPerTransaction {
		t.Spill()
		return
	}
	for _, entry := range entries {
		t.unlink(entry)
		t.removeIfUnused(entry)
	}
}

// Visit calls visitor for the entries in span until it returns false.
func (t *Table[Write]) Visit(span mvcc.Span, isReverse bool, visitor func(*Entry[Write]) bool) {
	if len(t.entries) == 0 {
		return
	}
	switch {
	case !t.isOrdered:
		t.visitUnordered(span, isReverse, visitor)
	case !isReverse:
		t.tree.AscendGreaterOrEqual(lockItem[Write]{key: span.Start}, func(item lockItem[Write]) bool {
			return span.Contains(item.key) && visitor(item.entry)
		})
	case len(span.End) == 0:
		t.tree.Descend(func(item lockItem[Write]) bool { return span.Contains(item.key) && visitor(item.entry) })
	default:
		t.tree.DescendLessOrEqual(lockItem[Write]{key: span.End}, func(item lockItem[Write]) bool {
			return bytes.Equal(item.key, span.End) || span.Contains(item.key) && visitor(item.entry)
		})
	}
}

func (t *Table[Write]) visitUnordered(span mvcc.Span, isReverse bool, visitor func(*Entry[Write]) bool) {
	entries := make([]*Entry[Write], 0, 8)
	for _, entry := range t.entries {
		if span.Contains(entry.Key) {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(a, b *Entry[Write]) int { return bytes.Compare(a.Key, b.Key) })
	if isReverse {
		slices.Reverse(entries)
	}
	for _, entry := range entries {
		if !visitor(entry) {
			return
		}
	}
}

// KeyLock is a lock with its key.
type KeyLock struct {
	Key  []byte
	Lock *mvcc.Lock
}

// ListTransactionLocks returns, in no order, the locks in span that belong to
// the transactions, which must be sorted and distinct.
func (t *Table[Write]) ListTransactionLocks(span mvcc.Span, startTimestamps []uint64) []KeyLock {
	var locks []KeyLock
	appendGroup := func(groupKey uint64) {
		for entry := t.transactions[groupKey].first; entry != nil; entry = entry.next {
			if span.Contains(entry.Key) && BelongsToAny(entry.Lock, startTimestamps) {
				locks = append(locks, KeyLock{entry.Key, entry.Lock})
			}
		}
	}
	appendGroup(sharedSetGroup)
	for _, startTS := range startTimestamps {
		if startTS != sharedSetGroup {
			appendGroup(startTS)
		}
	}
	return locks
}

// BelongsToAny reports whether the lock or one of its members has one of the
// sorted start timestamps.
func BelongsToAny(lock *mvcc.Lock, startTimestamps []uint64) bool {
	if lock.Type == mvcc.LockShared {
		return slices.ContainsFunc(lock.Members, func(member *mvcc.Lock) bool { return BelongsToAny(member, startTimestamps) })
	}
	_, isFound := slices.BinarySearch(startTimestamps, lock.StartTS)
	return isFound
}
