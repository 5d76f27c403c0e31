package engine

import (
	"bytes"
	"errors"
	"slices"

	"github.com/parvane/kvbridge/internal/adapter/engine/latch"
	"github.com/parvane/kvbridge/internal/adapter/engine/locktable"
	"github.com/parvane/kvbridge/internal/adapter/engine/tables"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	maxPageRows = 8192
	// maxPageValueBytes bounds the chunked values that one page holds.
	maxPageValueBytes = 4 << 20
	// maxPageOldVersions bounds the versions that one page loads from the archive and the history table.
	maxPageOldVersions = 1024
	// maxSkippedEntryCount bounds, beyond a page's row limit, the entries of the lock table that it visits without using them.
	maxSkippedEntryCount = 256
)

// iterator implements mvcc.Iterator. Each page takes its locks first and then
// reads the heads, as a point read does.
type iterator struct {
	snapshot  *snapshot
	options   mvcc.ScanOptions
	locksOnly bool
	// skipsCorruptLocks is set in a search for some transactions. A corrupt lock belongs to none.
	skipsCorruptLocks bool

	// rest is the part of the scan that no page has covered yet.
	rest       mvcc.Span
	isFinished bool
	pageRows   int
	rows       []mvcc.Row
	// startsBatch means that firstPage is to be loaded together with those of the next scans.
	startsBatch bool
	firstPage   *batchedPage

	// With ScanOptions.ReusesRows, a page without locks stays open while its
	// heads are decoded one at a time into state and row, which allocates nothing.
	isPageOpen bool
	openPage   page
	state      mvcc.KeyState
	row        mvcc.Row
}

// page is one step of a scan.
type page struct {
	tables.Page
	// isDetached means that the range had closed when the page was planned.
	isDetached bool
}

// Scan implements mvcc.Snapshot.
func (s *snapshot) Scan(options mvcc.ScanOptions) mvcc.Iterator {
	it := s.newIterator(options)
	first, isAnnounced := s.batch.takePage(&options)
	it.firstPage, it.startsBatch = first, isAnnounced && first == nil && s.batch.scanCount > 1 && len(s.batch.announced) > 0
	return it
}

func (s *snapshot) newIterator(options mvcc.ScanOptions) *iterator {
	span := s.region.bounds.GetSpan(s.keyspace).Intersect(mvcc.Span{Start: options.Start, End: options.End})
	it := &iterator{snapshot: s, options: options, rest: span, pageRows: tables.DefaultPageRows}
	if options.ExpectedRowCount > 0 {
		it.pageRows = min(options.ExpectedRowCount, maxPageRows)
	}
	return it
}

// ScanLocks implements mvcc.Snapshot.
func (s *snapshot) ScanLocks(options mvcc.ScanLocksOptions, visit func(key []byte, lock *mvcc.Lock) bool) error {
	span := s.region.bounds.GetSpan(s.keyspace).Intersect(mvcc.Span{Start: options.Start, End: options.End})
	transactions := slices.Compact(slices.Sorted(slices.Values(options.StartTimestamps)))
	if locks, isIndexed := s.listIndexedLocks(span, transactions); isIndexed {
		slices.SortFunc(locks, func(a, b locktable.KeyLock) int { return bytes.Compare(a.Key, b.Key) })
		for _, item := range locks {
			if !visit(item.Key, item.Lock) {
				break
			}
		}
		return nil
	}
	return s.scanStoredLocks(span, transactions, options.SkipsCorruptLocks || len(transactions) > 0, visit)
}

func (s *snapshot) listIndexedLocks(span mvcc.Span, transactions []uint64) (locks []locktable.KeyLock, isIndexed bool) {
	if len(transactions) == 0 || s.store.BypassesMemory {
		return nil, false
	}
	return s.region.listIndexedLocks(span, transactions)
}

// ListLocksInMemory returns the locks of the transaction startTS. isComplete is false if the range is spilled or closed.
func (r *Range) ListLocksInMemory(startTS uint64) (locks []locktable.KeyLock, isComplete bool) {
	return r.listIndexedLocks(r.bounds.GetSpan(mvcc.Transactional), []uint64{startTS})
}

func (r *Range) listIndexedLocks(span mvcc.Span, transactions []uint64) (locks []locktable.KeyLock, isIndexed bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.locks.IsSpilled || r.checkOpen() != nil {
		return nil, false
	}
	return r.locks.ListTransactionLocks(span, transactions), true
}

// Next implements mvcc.Iterator.
func (it *iterator) Next() (*mvcc.Row, error) {
	for len(it.rows) == 0 {
		if it.isPageOpen {
			if it.decodeOpenHead() {
				return &it.row, nil
			}
			it.isPageOpen = false
			if err := it.completePage(&it.openPage); err != nil {
				return nil, err
			}
			continue
		}
		if it.isFinished || it.rest.IsEmpty() {
			return nil, nil
		}
		if err := it.loadPage(); err != nil {
			return nil, err
		}
	}
	row := &it.rows[0]
	it.rows = it.rows[1:]
	return row, nil
}

// decodeOpenHead consumes the open page's next head if it gives the row without
// a further store read. Otherwise completePage takes that head and the rest, and
// batches their reads.
func (it *iterator) decodeOpenHead() bool {
	if len(it.openPage.Heads) == 0 || it.state.SetHead(it.openPage.Heads[0].Value) != nil {
		return false
	}
	newest := it.state.GetStoredNewest()
	if newest == nil || !newest.IsVersion() || newest.CommitTS > it.options.Timestamp {
		return false
	}
	if _, isInline := newest.Value.Bytes(); !isInline && !it.options.KeyOnly &&
		newest.Value.GetExcerptRow(it.openPage.Heads[0].Key, it.snapshot.usesExcerpt) == nil {
		return false
	}
	it.row = mvcc.Row{Key: it.openPage.Heads[0].Key, Newest: newest, Version: newest, HasOlderRecords: it.state.HasOlderRecords()}
	it.openPage.Heads = it.openPage.Heads[1:]
	it.snapshot.batch.rowCount++
	return true
}

// newPage returns a page that covers the rest of the scan.
func (it *iterator) newPage(needsStoredLocks bool) page {
	return page{Page: tables.Page{Span: it.rest, IsReverse: it.options.Reverse, IsLast: true, RowLimit: it.pageRows, SkipsCorruptLocks: it.skipsCorruptLocks,
		NeedsHeads: !it.locksOnly, NeedsLocks: needsStoredLocks && it.snapshot.keyspace == mvcc.Transactional}}
}

// viewPage takes the next page's locks from the table. The page ends before the
// first pending write, so a scan waits only for the writes that it reaches.
func (it *iterator) viewPage() (p page, blocker *latch.Request, err error) {
	s := it.snapshot
	r, isTransactional := s.region, s.keyspace == mvcc.Transactional
	if s.store.HasUndoSnapshot() {
		s.hasScanned = true
		return it.newPage(true), nil, nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.checkOpen(); err != nil {
		return page{}, nil, err
	}
	p = it.newPage(r.locks.IsSpilled || s.store.BypassesMemory)
	skippedCount := 0
	r.locks.Visit(it.rest, it.options.Reverse, func(entry *lockEntry) bool {
		if blocker = entry.GetBlocker(s.waitTS); blocker != nil {
			p.EndAt(entry.Key, false)
			return false
		}
		if entry.Lock == nil || p.NeedsLocks || !isTransactional {
			if skippedCount++; skippedCount == it.pageRows+maxSkippedEntryCount {
				p.EndAt(entry.Key, true)
			}
			return p.IsLast
		}
		if p.Locks = append(p.Locks, locktable.KeyLock{Key: entry.Key, Lock: entry.Lock}); len(p.Locks) >= it.pageRows {
			p.EndAt(entry.Key, true)
		}
		return p.IsLast
	})
	s.hasScanned = true
	s.hasSeenLock = s.hasSeenLock || len(p.Locks) > 0
	return p, blocker, nil
}

// viewDetachedPage continues a scan after its region has split or moved, so that
// frequent moves cannot starve a long scan. The scan raised max_ts while the
// range was open, and a later owner starts from a newer timestamp. Once this
// range is checkpointed, the tables therefore hold every lock that matters at the
// scan's timestamp or the record that replaced it; see mvcc.TableClass.
func (it *iterator) viewDetachedPage() (page, error) {
	s := it.snapshot
	e := s.region.engine
	if err := s.region.WaitForAdmittedWrites(s.store.Context()); err != nil {
		return page{}, err
	}
	if err := e.store.RefreshVersion(s.store.Context()); err != nil {
		return page{}, err
	}
	s.store.ReadsLatest = true
	return it.makeDetachedPage(), nil
}

func (it *iterator) makeDetachedPage() page {
	p := it.newPage(true)
	p.isDetached = true
	return p
}

// planPage returns the next page without its stored data. isDetached means that viewDetachedPage has just succeeded.
func (it *iterator) planPage(isDetached bool) (page, *latch.Request, error) {
	s := it.snapshot
	if isDetached {
		return it.makeDetachedPage(), nil, nil
	}
	p, blocker, err := it.viewPage()
	if errors.Is(err, ErrRangeClosed) && s.hasScanned && !s.store.BypassesMemory {
		p, err = it.viewDetachedPage()
	}
	return p, blocker, err
}

func (it *iterator) loadPage() error {
	s := it.snapshot
	if err := s.store.Context().Err(); err != nil {
		return err
	}
	if s.store.ForgetResults(); it.startsBatch {
		it.startsBatch = false
		return it.loadBatch()
	} else if it.firstPage != nil {
		return it.completeBatchedPage()
	}
	p, blocker, err := it.planPage(false)
	if err != nil {
		return err
	}
	if p.Span.IsEmpty() {
		return s.store.WaitFor(&blocker.Outcome)
	}
	if err := s.store.ReadPage(&p.Page); err != nil {
		return err
	}
	if err := s.acceptPage(&p.Page); err != nil {
		return err
	}
	if it.options.ReusesRows && len(p.Locks) == 0 && !s.store.BypassesMemory {
		it.isPageOpen, it.openPage = true, p
		return nil
	}
	return it.completePage(&p)
}

// acceptPage follows the store read of a page.
func (s *snapshot) acceptPage(p *tables.Page) error {
	scheduler.AddRows(s.store.Context(), len(p.Heads)+len(p.Locks))
	s.hasScannedRecords = s.hasScannedRecords || p.NeedsHeads
	if s.addScannedSpan(p.Span); s.store.HasUndoSnapshot() {
		return s.undoPage(p)
	}
	return nil
}

// completePage builds the rows of the page's remaining heads and moves past the page.
func (it *iterator) completePage(p *page) error {
	states, err := it.mergePage(p)
	if err != nil {
		return err
	}
	return it.finishPage(p, states)
}

func (it *iterator) finishPage(p *page, states []*mvcc.KeyState) error {
	if err := it.buildRows(p, states); err != nil {
		return err
	}
	it.snapshot.batch.rowCount += len(it.rows)
	if it.isFinished = p.IsLast; it.options.Reverse {
		it.rest.End = p.Span.Start
		it.isFinished = it.isFinished || len(p.Span.Start) == 0
	} else {
		it.rest.Start = p.Span.End
	}
	return nil
}

// mergePage joins the heads and the locks that lie in the page, in scan order.
func (it *iterator) mergePage(p *page) ([]*mvcc.KeyState, error) {
	heads, locks := p.Heads, p.Locks
	for len(locks) > 0 && !p.Span.Contains(locks[len(locks)-1].Key) {
		locks = locks[:len(locks)-1]
	}
	storage := make([]mvcc.KeyState, len(heads)+len(locks))
	states := make([]*mvcc.KeyState, 0, len(storage))
	for len(heads)+len(locks) > 0 {
		// order is negative if the head comes first and positive if the lock does.
		order := len(locks) - len(heads)
		if len(heads) > 0 && len(locks) > 0 {
			if order = bytes.Compare(heads[0].Key, locks[0].Key); it.options.Reverse {
				order = -order
			}
		}
		state := &storage[len(states)]
		state.Keyspace = it.snapshot.keyspace
		if order >= 0 {
			state.Key = locks[0].Key
			state.SetLock(locks[0].Lock)
			locks = locks[1:]
		}
		if order <= 0 {
			state.Key = heads[0].Key
			if err := state.SetHead(heads[0].Value); err != nil {
				return nil, err
			}
			heads = heads[1:]
		}
		states = append(states, state)
	}
	return states, nil
}

// loadVersions returns the timestamp at which the states then give their versions.
func (it *iterator) loadVersions(states []*mvcc.KeyState) (ts uint64, err error) {
	ts = it.options.Timestamp
	if final := it.snapshot.final; final != nil {
		return ts, final.loadVersions(&it.snapshot.store, states, ts)
	}
	return ts, mvcc.LoadVersions(&it.snapshot.store, states, ts, nil)
}

// buildRows resolves the versions of the page, and shortens it if many are old or
// their values are large.
func (it *iterator) buildRows(p *page, states []*mvcc.KeyState) error {
	it.pageRows = min(2*it.pageRows, maxPageRows)
	shortenPage := func(rowCount int) {
		if rowCount < len(states) {
			states, it.pageRows = states[:rowCount], rowCount+rowCount/4+1
			p.EndAt(states[rowCount-1].Key, true)
		}
	}
	rowCount := 0
	for oldVersionCount := 0; rowCount < len(states) && oldVersionCount < maxPageOldVersions; rowCount++ {
		if states[rowCount].NeedsHistory(it.options.Timestamp) {
			oldVersionCount++
		}
	}
	shortenPage(rowCount)
	ts, err := it.loadVersions(states)
	if err != nil {
		return err
	}
	store := &it.snapshot.store
	if !it.options.KeyOnly {
		store.Charge.IsLastPage = p.IsLast && len(it.snapshot.batch.announced) == 0
		count, err := mvcc.LoadVersionValues(store, states, ts, it.snapshot.usesLockValue, it.snapshot.usesExcerpt, maxPageValueBytes)
		if store.Charge.IsLastPage = false; err != nil {
			return err
		}
		shortenPage(count)
	}
	if it.options.LoadsAttachedKeys {
		count, err := mvcc.LoadAttachedKeys(store, states, maxPageValueBytes)
		if err != nil {
			return err
		}
		shortenPage(count)
	}
	it.rows = make([]mvcc.Row, len(states))
	for index, state := range states {
		version, err := state.GetVersion(store, ts)
		if err != nil {
			return err
		}
		it.rows[index] = mvcc.Row{Key: state.Key, Lock: state.GetLock(), Newest: state.GetStoredNewest(), Version: version, HasOlderRecords: state.HasOlderRecords()}
	}
	return nil
}
