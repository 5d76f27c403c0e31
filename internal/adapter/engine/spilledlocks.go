package engine

import (
	"time"

	"github.com/parvane/kvbridge/internal/adapter/engine/locktable"
	"github.com/parvane/kvbridge/internal/adapter/engine/tables"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// This file finds the locks of some transactions in a range whose lock table has spilled. The first search that
// meets many locks of other transactions starts one scan of all locks, which builds a locktable.Index for all searches.

const (
	// maxSkippedLockCount bounds the locks of other transactions that a search reads before it needs an index.
	maxSkippedLockCount = tables.DefaultPageRows
	// lockIndexIdleTimeout is the time after its last use at which an index is freed.
	lockIndexIdleTimeout = time.Minute
)

type lockVisitor = func(key []byte, lock *mvcc.Lock) bool

// scanStoredLocks calls visit for the locks in span that belong to the sorted transactions, or for all if there are none.
func (s *snapshot) scanStoredLocks(span mvcc.Span, transactions []uint64, visit lockVisitor) error {
	canUseIndex := len(transactions) > 0 && !s.store.HasUndoSnapshot()
	indexThreshold := maxSkippedLockCount
	if canUseIndex && s.region.hasLockIndex(transactions) {
		indexThreshold = 0
	}
	it := s.newLockIterator(span, 0)
	for skippedCount := 0; ; {
		if canUseIndex && skippedCount == indexThreshold {
			if search, err := s.searchLockIndex(transactions); err != nil {
				return err
			} else if search != nil {
				return s.scanLockSpans(search.ListSpans(span), transactions, visit)
			}
			canUseIndex = false
		}
		row, err := it.Next()
		if row == nil {
			return err
		}
		if len(transactions) == 0 || locktable.BelongsToAny(row.Lock, transactions) {
			if !visit(row.Key, row.Lock) {
				return nil
			}
		} else if skippedCount++; skippedCount == indexThreshold {
			span.Start = kv.KeyAfter(row.Key)
		}
	}
}

func (s *snapshot) newLockIterator(span mvcc.Span, expectedCount int) *iterator {
	it := s.newIterator(mvcc.ScanOptions{Start: span.Start, End: span.End, ExpectedRowCount: expectedCount})
	it.locksOnly = true
	return it
}

func (r *Range) hasLockIndex(transactions []uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.locks.Index != nil && r.locks.Index.Covers(transactions)
}

// searchLockIndex waits for at most one scan. It returns nil if the table is not spilled,
// or if the transactions have locked too many keys during that scan.
func (s *snapshot) searchLockIndex(transactions []uint64) (*locktable.Search, error) {
	r := s.region
	index, err := r.ensureLockIndex(transactions)
	if index == nil {
		return nil, err
	}
	if err := s.store.WaitFor(&index.Built); err != nil {
		return nil, err
	} else if err := index.Built.Err(); err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index.LastUseTime = time.Now(); !index.Covers(transactions) {
		return nil, nil
	}
	return index.MakeSearch(transactions), r.checkOpen()
}

// ensureLockIndex starts an index unless one is being built or covers the transactions.
func (r *Range) ensureLockIndex(transactions []uint64) (*locktable.Index, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.checkOpen(); err != nil || !r.locks.IsSpilled {
		return nil, err
	}
	if index := r.locks.Index; index == nil || index.Built.IsResolved() && !index.Covers(transactions) {
		r.locks.StartIndex()
		go r.buildLockIndex(r.locks.Index)
	}
	return r.locks.Index, nil
}

// buildLockIndex runs apart from the request that has started it, since all searches wait for it. A write reaches
// the overlay or the tables before publishLocks, so the scan finds each lock that index.AddLock does not get.
func (r *Range) buildLockIndex(index *locktable.Index) {
	budget := &r.engine.lockBudget
	blocks := locktable.NewBlocks(budget)
	err := r.Read(r.engine.store.Lifetime, ReadOptions{KeepMaxTS: true}, func(view mvcc.Snapshot) (closeErr error) {
		blocks.Release()
		blocks = locktable.NewBlocks(budget)
		lockCount := 0
		if err := view.ScanLocks(mvcc.ScanLocksOptions{}, func(key []byte, lock *mvcc.Lock) bool {
			blocks.Add(key, lock)
			if lockCount++; lockCount%maxPageRows == 0 {
				closeErr = r.verifyOpen()
			}
			return closeErr == nil
		}); err != nil {
			return err
		}
		return closeErr
	})
	r.mutex.Lock()
	index.Finish(blocks)
	if index.LastUseTime = time.Now(); err != nil && r.locks.Index == index {
		r.locks.ReleaseIndex()
	}
	r.mutex.Unlock()
	index.Built.Resolve(err)
}

// releaseIdleLockIndex requires r.mutex.
func (r *Range) releaseIdleLockIndex() {
	if index := r.locks.Index; index != nil && index.Built.IsResolved() && time.Since(index.LastUseTime) >= lockIndexIdleTimeout {
		r.locks.ReleaseIndex()
	}
}

// scanLockSpans calls visit for the locks of the transactions in the ascending spans.
func (s *snapshot) scanLockSpans(spans []locktable.LockSpan, transactions []uint64, visit lockVisitor) error {
	for len(spans) > 0 {
		iterators, err := s.loadLockSpans(spans)
		if err != nil {
			return err
		}
		for _, it := range iterators {
			row, err := it.Next()
			for ; row != nil; row, err = it.Next() {
				if locktable.BelongsToAny(row.Lock, transactions) && !visit(row.Key, row.Lock) {
					return nil
				}
			}
			if err != nil {
				return err
			}
		}
		spans = spans[len(iterators):]
	}
	return nil
}

// loadLockSpans returns the iterators of a prefix of spans, whose first pages it has read in one batch.
func (s *snapshot) loadLockSpans(spans []locktable.LockSpan) (iterators []*iterator, err error) {
	spans = spans[:min(len(spans), maxBatchScans)]
	pages, unread := make([]page, len(spans)), make([]*tables.Page, 0, len(spans))
	for rowCount, isDetached := 0, false; len(iterators) < len(spans) && rowCount < maxBatchRows; {
		span, p := spans[len(iterators)], &pages[len(iterators)]
		// With room for one more lock, the store reports that the span has ended.
		it := s.newLockIterator(span.Span, span.LockCount+1)
		if *p, _, err = it.planPage(isDetached); err != nil {
			return nil, err
		}
		if iterators, rowCount, isDetached = append(iterators, it), rowCount+it.pageRows, p.isDetached; !p.Span.IsEmpty() {
			unread = append(unread, &p.Page)
		}
	}
	s.store.ForgetResults()
	if err := s.store.ReadPages(unread); err != nil {
		return nil, err
	}
	for index, it := range iterators {
		if p := &pages[index]; p.Span.IsEmpty() {
			continue // Next waits for the pending write at the span's start.
		} else if err := s.acceptPage(&p.Page); err != nil {
			return nil, err
		} else if err := it.completePage(p); err != nil {
			return nil, err
		}
	}
	return iterators, nil
}
