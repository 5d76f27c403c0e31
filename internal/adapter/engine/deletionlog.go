package engine

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// deletion is an element of the list of a range's deletions, which run one at a time. The range refers
// only to the last finished one, and a read to the last that had finished when it started.
type deletion struct {
	keyspace mvcc.Keyspace
	span     mvcc.Span
	next     atomic.Pointer[deletion]
}

// announceDeletion precedes the commit of a range deletion, under the latches of all keys. It returns the
// value for lastDeletion once the deletion is published. One that removes nothing disturbs no read.
func (r *Range) announceDeletion(keyspace mvcc.Keyspace, span mvcc.Span) *deletion {
	last := r.lastDeletion.Load()
	if hasRows, err := r.tables.NewBackgroundReader(r.engine.store.Lifetime).HasRows(keyspace, span); err == nil && !hasRows {
		return last
	}
	announced := &deletion{keyspace: keyspace, span: span}
	last.next.Store(announced)
	return announced
}

// addScannedSpan copies the bounds of span, which can alias a page.
func (s *snapshot) addScannedSpan(span mvcc.Span) {
	s.scannedSpans = append(s.scannedSpans, mvcc.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)})
}

// overlapsDeletionAfter reports whether a deletion that follows previous covers a key that the read has used.
func (s *snapshot) overlapsDeletionAfter(previous *deletion) bool {
	for d := previous.next.Load(); d != nil; d = d.next.Load() {
		if d.keyspace == s.keyspace && s.usesKeysIn(d.span) {
			return true
		}
	}
	return false
}

func (s *snapshot) usesKeysIn(span mvcc.Span) bool {
	return slices.ContainsFunc(s.earlierKeys, span.Contains) ||
		slices.ContainsFunc(s.states, func(state *mvcc.KeyState) bool { return span.Contains(state.Key) }) ||
		slices.ContainsFunc(s.scannedSpans, func(scanned mvcc.Span) bool { return !scanned.Intersect(span).IsEmpty() })
}
