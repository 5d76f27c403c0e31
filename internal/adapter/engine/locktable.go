package engine

import (
	"bytes"
	"maps"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/google/btree"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	// maxLocksPerTransaction bounds what one transaction holds in one region's
	// table, so that memory does not grow with the size of a transaction.
	maxLocksPerTransaction = 32 << 10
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

	lockEntryOverheadBytes = 144
	lockTreeDegree         = 16
	// sharedSetGroup is the transaction under which shared sets are indexed.
	sharedSetGroup = 0
)

// lockBudget accounts for the lock tables of an engine.
type lockBudget struct {
	limitBytes            int64
	usedBytes, valueBytes atomic.Int64
}

// lockTable holds a region's pending marks and, unless it has spilled, an exact
// copy of its stored locks. Range.mutex guards it.
type lockTable struct {
	budget *lockBudget
	// isSpilled means that the locks did not fit and must be read from the store.
	isSpilled bool
	// tree and entries hold the same entries. A search of a large tree costs a
	// cache miss for each comparison, so point lookups use the map.
	tree    *btree.BTreeG[lockItem]
	entries map[string]*lockEntry
	// peakCount is the largest size that entries has had.
	peakCount    int
	transactions map[uint64]lockGroup
	usedBytes    int64
}

type lockItem struct {
	key   []byte
	entry *lockEntry
}

type lockEntry struct {
	key  []byte
	lock *mvcc.Lock
	// pending is the unpublished write that reads at or above pendingTS wait for.
	pending   *write
	pendingTS uint64
	// previous and next link the locks of one transaction.
	previous, next *lockEntry
}

type lockGroup struct {
	first *lockEntry
	count int
}

// getBlocker returns the write that a read at ts must wait for, or nil.
func (e *lockEntry) getBlocker(ts uint64) *write {
	if e.pendingTS <= ts {
		return e.pending
	}
	return nil
}

func (t *lockTable) get(key []byte) *lockEntry {
	return t.entries[string(key)]
}

func (t *lockTable) getOrAdd(key []byte) *lockEntry {
	if entry := t.get(key); entry != nil {
		return entry
	}
	if t.tree == nil {
		t.tree = btree.NewG(lockTreeDegree, func(a, b lockItem) bool { return bytes.Compare(a.key, b.key) < 0 })
		t.entries, t.transactions = map[string]*lockEntry{}, map[uint64]lockGroup{}
	}
	entry := &lockEntry{key: key}
	t.tree.ReplaceOrInsert(lockItem{key: key, entry: entry})
	t.entries[unsafe.String(unsafe.SliceData(key), len(key))] = entry
	t.peakCount = max(t.peakCount, len(t.entries))
	return entry
}

func (t *lockTable) removeIfUnused(entry *lockEntry) {
	if entry.lock != nil || entry.pending != nil {
		return
	}
	t.tree.Delete(lockItem{key: entry.key})
	delete(t.entries, string(entry.key))
	if t.peakCount > minShrunkEntryCount && len(t.entries) < t.peakCount/shrinkDivisor {
		entries := make(map[string]*lockEntry, len(t.entries))
		maps.Copy(entries, t.entries)
		t.entries, t.peakCount = entries, len(entries)
	}
}

// setLock records the stored lock of key, which may be nil.
func (t *lockTable) setLock(key []byte, lock *mvcc.Lock) {
	if t.isSpilled {
		return
	}
	entry := t.getOrAdd(key)
	t.unlink(entry)
	if lock == nil {
		t.removeIfUnused(entry)
		return
	}
	budget := t.budget
	if _, valueBytes := lock.EstimateMemory(); valueBytes > 0 && budget.valueBytes.Load() > budget.limitBytes/valueBudgetDivisor {
		lock = lock.OmitValue()
	}
	entry.lock = lock
	group := t.transactions[getGroupKey(lock)]
	if entry.next = group.first; entry.next != nil {
		entry.next.previous = entry
	}
	t.transactions[getGroupKey(lock)] = lockGroup{first: entry, count: group.count + 1}

	limitBytes := budget.limitBytes
	if t.usedBytes < smallTableBytes {
		limitBytes += limitBytes / overdraftDivisor
	}
	if t.account(entry, 1) > limitBytes || group.count >= maxLocksPerTransaction {
		lockTableSpills.Inc()
		t.spill()
	}
}

func getGroupKey(lock *mvcc.Lock) uint64 {
	if lock.Type == mvcc.LockShared {
		return sharedSetGroup
	}
	return lock.StartTS
}

// account adds (sign 1) or subtracts (sign -1) the entry's lock and returns the
// bytes that the engine then uses.
func (t *lockTable) account(entry *lockEntry, sign int64) int64 {
	lockBytes, valueBytes := entry.lock.EstimateMemory()
	entryBytes := sign * int64(lockBytes+len(entry.key)+lockEntryOverheadBytes)
	t.usedBytes += entryBytes
	t.budget.valueBytes.Add(sign * int64(valueBytes))
	return t.budget.usedBytes.Add(entryBytes)
}

// unlink removes the entry's lock, if it has one.
func (t *lockTable) unlink(entry *lockEntry) {
	if entry.lock == nil {
		return
	}
	t.account(entry, -1)
	groupKey := getGroupKey(entry.lock)
	group := t.transactions[groupKey]
	if entry.previous != nil {
		entry.previous.next = entry.next
	} else {
		group.first = entry.next
	}
	if entry.next != nil {
		entry.next.previous = entry.previous
	}
	entry.lock, entry.previous, entry.next = nil, nil, nil
	if group.count--; group.count == 0 {
		delete(t.transactions, groupKey)
	} else {
		t.transactions[groupKey] = group
	}
}

// spill drops the locks and keeps the pending marks.
func (t *lockTable) spill() {
	t.removeLocks(mvcc.Span{})
	t.isSpilled = true
}

func (t *lockTable) removeLocks(span mvcc.Span) {
	var entries []*lockEntry
	t.visit(span, false, func(entry *lockEntry) bool {
		entries = append(entries, entry)
		return true
	})
	for _, entry := range entries {
		t.unlink(entry)
		t.removeIfUnused(entry)
	}
}

// visit calls visitor for the entries in span until it returns false.
func (t *lockTable) visit(span mvcc.Span, isReverse bool, visitor func(*lockEntry) bool) {
	switch {
	case t.tree == nil:
	case !isReverse:
		t.tree.AscendGreaterOrEqual(lockItem{key: span.Start}, func(item lockItem) bool {
			return span.Contains(item.key) && visitor(item.entry)
		})
	case len(span.End) == 0:
		t.tree.Descend(func(item lockItem) bool { return span.Contains(item.key) && visitor(item.entry) })
	default:
		t.tree.DescendLessOrEqual(lockItem{key: span.End}, func(item lockItem) bool {
			return bytes.Equal(item.key, span.End) || span.Contains(item.key) && visitor(item.entry)
		})
	}
}

// keyLock is a lock with its key.
type keyLock struct {
	key  []byte
	lock *mvcc.Lock
}

// listTransactionLocks returns, in no order, the locks in span that belong to
// the transactions, which must be sorted and distinct.
func (t *lockTable) listTransactionLocks(span mvcc.Span, startTimestamps []uint64) []keyLock {
	var locks []keyLock
	appendGroup := func(groupKey uint64) {
		for entry := t.transactions[groupKey].first; entry != nil; entry = entry.next {
			if span.Contains(entry.key) && belongsToAny(entry.lock, startTimestamps) {
				locks = append(locks, keyLock{entry.key, entry.lock})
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

// belongsToAny reports whether the lock or one of its members has one of the
// sorted start timestamps.
func belongsToAny(lock *mvcc.Lock, startTimestamps []uint64) bool {
	if lock.Type == mvcc.LockShared {
		return slices.ContainsFunc(lock.Members, func(member *mvcc.Lock) bool { return belongsToAny(member, startTimestamps) })
	}
	_, isFound := slices.BinarySearch(startTimestamps, lock.StartTS)
	return isFound
}
