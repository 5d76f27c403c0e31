package engine

import (
	"bytes"
	"slices"

	"github.com/parvane/kvbridge/internal/adapter/engine/tables"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	// A batch has the first pages of at most maxBatchScans scans, with at most maxBatchRows heads.
	maxBatchScans = 256
	maxBatchRows  = 4096
	// minBatchPageRows is the least row limit of such a page.
	minBatchPageRows = 4
)

// scanBatch reads the first pages of announced scans together.
type scanBatch struct {
	// announced are the spans whose scans have not started. pages holds the first pages of a prefix of them.
	announced []mvcc.Span
	pages     []*batchedPage
	// scanCount and rowCount cover the read's scans so far, and predict the next ones.
	scanCount, rowCount int
}

// batchedPage is a page whose heads, locks and old versions are loaded.
type batchedPage struct {
	page
	states    []*mvcc.KeyState
	hasValues bool
}

// AnnounceScans implements mvcc.Snapshot.
func (s *snapshot) AnnounceScans(spans []mvcc.Span) {
	s.batch.announced, s.batch.pages = spans, nil
}

// takePage moves past the announcement of a scan. first is nil unless its first page is loaded.
func (b *scanBatch) takePage(options *mvcc.ScanOptions) (first *batchedPage, isAnnounced bool) {
	index := slices.IndexFunc(b.announced[:min(len(b.announced), maxBatchScans)], func(span mvcc.Span) bool {
		return bytes.Equal(span.Start, options.Start) && bytes.Equal(span.End, options.End)
	})
	if index < 0 {
		return nil, false
	} else if index < len(b.pages) {
		first = b.pages[index]
	}
	b.announced, b.pages = b.announced[index+1:], slices.Delete(b.pages, 0, min(index+1, len(b.pages)))
	b.scanCount++
	return first, true
}

// loadBatch loads the first pages of the iterator and of the next announced scans. Batches grow with the
// count of earlier scans, so a query that stops early has read at most twice the ranges that it needed.
func (it *iterator) loadBatch() error {
	s, b := it.snapshot, &it.snapshot.batch
	earlierCount := b.scanCount - 1
	pageRows := min(it.pageRows, max(minBatchPageRows, 2*b.rowCount/earlierCount+1))
	spans := append([]mvcc.Span{it.rest}, b.announced[:min(len(b.announced), earlierCount, maxBatchScans-1, maxBatchRows/pageRows)]...)

	pages, unread := make([]*batchedPage, len(spans)), make([]*tables.Page, 0, len(spans))
	isDetached := false
	for index, span := range spans {
		options := it.options
		options.Start, options.End, options.ExpectedRowCount = span.Start, span.End, pageRows
		p, _, err := s.newIterator(options).planPage(isDetached)
		if err != nil {
			return err
		}
		if isDetached = p.isDetached; !p.Span.IsEmpty() {
			pages[index] = &batchedPage{page: p}
			unread = append(unread, &pages[index].Page)
		}
	}
	if len(unread) == 0 {
		return nil
	}
	err := s.store.ReadPages(unread)
	if err != nil {
		return err
	}
	for _, batched := range pages {
		if batched == nil {
			continue
		}
		if err := s.acceptPage(&batched.Page); err != nil {
			return err
		}
		if batched.states, err = it.mergePage(&batched.page); err != nil {
			return err
		}
	}
	it.firstPage, b.pages = pages[0], slices.Clone(pages[1:])
	_, err = it.loadVersions(listStates(pages))
	return err
}

func listStates(pages []*batchedPage) (states []*mvcc.KeyState) {
	for _, batched := range pages {
		if batched != nil {
			states = append(states, batched.states...)
		}
	}
	return states
}

// completeBatchedPage builds the rows of it.firstPage. It loads the chunked values of the next pages with its own.
func (it *iterator) completeBatchedPage() error {
	first := it.firstPage
	if it.firstPage = nil; !first.hasValues && !it.options.KeyOnly {
		pages := append([]*batchedPage{first}, it.snapshot.batch.pages...)
		states := listStates(pages)
		ts, err := it.loadVersions(states)
		if err != nil {
			return err
		}
		loadedCount, err := mvcc.LoadVersionValues(&it.snapshot.store, states, ts, it.snapshot.usesLockValue, it.snapshot.usesExcerpt, maxPageValueBytes)
		if err != nil {
			return err
		}
		for _, batched := range pages {
			if batched != nil {
				loadedCount -= len(batched.states)
				batched.hasValues = loadedCount >= 0
			}
		}
	}
	return it.finishPage(&first.page, first.states)
}
