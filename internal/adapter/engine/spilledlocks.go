package engine

import (
	"bytes"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/parvane/kvbridge/internal/adapter/engine/locktable"
	"github.com/parvane/kvbridge/internal/adapter/engine/tables"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// This file finds the locks of some transactions in a range whose lock table has spilled. The first search that
// meets many locks of other transactions starts one scan of all locks, which builds a locktable.Index for all searches.

const (
	// maxSkippedLockCount bounds the locks of other transactions that a search reads before it needs an index.
	maxSkippedLockCount = tables.DefaultPageRows
	// lockIndexIdleTimeout is the time after its last use at which an index is freed.
	lockIndexIdleTimeout = time.Minute
	// An index is built by up to maxLockScanCount concurrent scans, each of at least about minLockScanBytes.
	maxLockScanCount = 8
	minLockScanBytes = 1 << 20
	// maxLockQueryCount bounds the spans that the searches of one range read at a time, since they precede the window of bulk commands.
	maxLockQueryCount = 256
)

type lockVisitor = func(key []byte, lock *mvcc.Lock) bool

// scanStoredLocks calls visit for the locks in span that belong to the sorted transactions, or for all if there are none.
func (s *snapshot) scanStoredLocks(span mvcc.Span, transactions []uint64, skipsCorruptLocks bool, visit lockVisitor) error {
	canUseIndex := len(transactions) > 0 && !s.store.HasUndoSnapshot()
	indexThreshold := maxSkippedLockCount
	if canUseIndex && s.region.hasLockIndex(transactions) {
		indexThreshold = 0
	}
	it, unvisited := s.newLockIterator(span, 0, skipsCorruptLocks), span
	for skippedCount := 0; ; {
		if canUseIndex && skippedCount == indexThreshold {
			isCovered, err := s.scanIndexedLocks(span, transactions, func(key []byte, lock *mvcc.Lock) bool {
				return !unvisited.Contains(key) || visit(key, lock)
			})
			if isCovered || err != nil {
				return err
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
			unvisited.Start = kv.KeyAfter(row.Key)
		}
	}
}

func (s *snapshot) newLockIterator(span mvcc.Span, expectedCount int, skipsCorruptLocks bool) *iterator {
	it := s.newIterator(mvcc.ScanOptions{Start: span.Start, End: span.End, ExpectedRowCount: expectedCount})
	it.locksOnly, it.skipsCorruptLocks = true, skipsCorruptLocks
	return it
}

func (r *Range) hasLockIndex(transactions []uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.locks.Index != nil && r.locks.Index.Covers(transactions)
}

// scanIndexedLocks is scanStoredLocks with the index, for which it waits. isCovered is false
// if the table is not spilled, or if the transactions have locked too many keys during that wait.
func (s *snapshot) scanIndexedLocks(span mvcc.Span, transactions []uint64, visit lockVisitor) (isCovered bool, err error) {
	r := s.region
	index, err := r.ensureLockIndex(transactions)
	if index == nil {
		return false, err
	}
	if err := s.store.WaitFor(&index.Built); err != nil {
		return false, err
	} else if err := index.Built.Err(); err != nil {
		return false, err
	}
	search, err := r.makeLockSearch(index, transactions)
	if search == nil {
		return false, err
	}
	var foundKeys [][]byte
	isComplete := len(transactions) == 1 && span.Covers(r.bounds.GetSpan(mvcc.Transactional))
	err = s.scanLockSpans(index, search.ListSpans(span), func(key []byte, lock *mvcc.Lock) bool {
		if !locktable.BelongsToAny(lock, transactions) {
			return true
		}
		shouldContinue := visit(key, lock)
		if isComplete = isComplete && shouldContinue && len(foundKeys) < locktable.MaxIndexedKeyCount; isComplete {
			foundKeys = append(foundKeys, bytes.Clone(key))
		}
		return shouldContinue
	})
	if isComplete && err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		index.SetFoundKeys(transactions[0], foundKeys)
	}
	return true, err
}

// makeLockSearch returns nil if index does not cover the transactions.
func (r *Range) makeLockSearch(index *locktable.Index, transactions []uint64) (*locktable.Search, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.checkOpen(); err != nil || !index.Covers(transactions) {
		return nil, err
	}
	index.LastUseTime = time.Now()
	return index.MakeSearch(transactions), nil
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
		r.locks.Index.Queries = semaphore.NewWeighted(maxLockQueryCount)
		go r.buildLockIndex(r.locks.Index)
	}
	return r.locks.Index, nil
}

// buildLockIndex runs apart from the request that has started it, since all searches wait for it. A write reaches
// the overlay or the tables before publishLocks, so the scan finds each lock that index.ChangeLock does not get.
func (r *Range) buildLockIndex(index *locktable.Index) {
	spans := r.divideLocks()
	parts := make([]*locktable.Blocks, len(spans))
	scans, ctx := errgroup.WithContext(r.engine.store.Lifetime)
	for position, span := range spans {
		scans.Go(func() (err error) {
			parts[position], err = r.scanLockBlocks(ctx, span)
			return err
		})
	}
	err := scans.Wait()
	r.mutex.Lock()
	index.Finish(parts)
	if index.LastUseTime = time.Now(); err != nil && r.locks.Index == index {
		r.locks.ReleaseIndex()
	}
	r.mutex.Unlock()
	index.Built.Resolve(err)
}

// divideLocks returns up to maxLockScanCount spans that cover the range. A single scan would wait for one reply of the store at a time.
func (r *Range) divideLocks() (spans []mvcc.Span) {
	store, rest := r.engine.store, r.bounds.GetSpan(mvcc.Transactional)
	// After an error, one span is as correct.
	points, _ := store.DB.GetSplitPoints(store.GetReadContext(), mvcc.LockRange(rest), minLockScanBytes)
	for _, manifest := range segment.Select(r.tables.GetDirectory().GetManifests(), mvcc.LockRange(rest)) {
		points = append(points, manifest.Keys.Begin)
	}
	slices.SortFunc(points, bytes.Compare)
	step := len(points)/maxLockScanCount + 1
	for position := step - 1; position < len(points); position += step {
		if key := mvcc.UserKey(points[position]); rest.Contains(key) && !bytes.Equal(key, rest.Start) {
			spans, rest.Start = append(spans, mvcc.Span{Start: rest.Start, End: key}), key
		}
	}
	return append(spans, rest)
}

// scanLockBlocks returns blocks also with an error.
func (r *Range) scanLockBlocks(ctx context.Context, span mvcc.Span) (blocks *locktable.Blocks, err error) {
	budget := &r.engine.lockBudget
	blocks = locktable.NewBlocks(budget)
	err = r.Read(ctx, ReadOptions{KeepMaxTS: true}, func(view mvcc.Snapshot) (closeErr error) {
		blocks.Release()
		blocks = locktable.NewBlocks(budget)
		lockCount := 0
		if err := view.ScanLocks(mvcc.ScanLocksOptions{Start: span.Start, End: span.End, SkipsCorruptLocks: true}, func(key []byte, lock *mvcc.Lock) bool {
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
	return blocks, err
}

// releaseIdleLockIndex requires r.mutex.
func (r *Range) releaseIdleLockIndex() {
	if index := r.locks.Index; index != nil && index.Built.IsResolved() && time.Since(index.LastUseTime) >= lockIndexIdleTimeout {
		r.locks.ReleaseIndex()
	}
}

// scanLockSpans calls visit for the locks in the ascending spans.
func (s *snapshot) scanLockSpans(index *locktable.Index, spans []locktable.LockSpan, visit lockVisitor) error {
	for len(spans) > 0 {
		batch := spans[:min(len(spans), maxLockQueryCount)]
		if err := acquireQueries(s.store.Context(), index, len(batch)); err != nil {
			return err
		}
		iterators, err := s.loadLockSpans(batch)
		if index.Queries.Release(int64(len(batch))); err != nil {
			return err
		}
		for _, it := range iterators {
			row, err := it.Next()
			for ; row != nil; row, err = it.Next() {
				if !visit(row.Key, row.Lock) {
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

func acquireQueries(ctx context.Context, index *locktable.Index, queryCount int) error {
	if index.Queries.TryAcquire(int64(queryCount)) {
		return nil
	}
	defer scheduler.BeginWait(ctx, scheduler.WaitStoreRead).End()
	scheduler.Detach(ctx)
	return index.Queries.Acquire(ctx, int64(queryCount))
}

// loadLockSpans returns the iterators of a prefix of spans, whose first pages it has read in one batch.
func (s *snapshot) loadLockSpans(spans []locktable.LockSpan) (iterators []*iterator, err error) {
	pages, unread := make([]page, len(spans)), make([]*tables.Page, 0, len(spans))
	for rowCount, isDetached := 0, false; len(iterators) < len(spans) && rowCount < maxBatchRows; {
		span, p := spans[len(iterators)], &pages[len(iterators)]
		// With room for one more lock, the store reports that the span has ended.
		it := s.newLockIterator(span.Span, span.LockCount+1, true)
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
