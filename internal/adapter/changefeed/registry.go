// Package changefeed streams the keys that commits change, and for each region a
// resolved timestamp at or below which no further commit can appear. It is the
// source of `kvbridge migrate follow`.
//
// The messages are those of TiKV's change-data service, under another service
// name, because a row carries no value. A row means "Key may have changed in
// (StartTs, CommitTs]": the feed can name an unchanged key, but never omits a
// changed one. A range deletion is reported as a span; see ParseDeletionRow.
package changefeed

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pingcap/kvproto/pkg/cdcpb"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// rowOverheadBytes is the memory of a buffered row apart from its key.
const rowOverheadBytes = 192

// Registry routes written versions to the subscriptions of their range. A nil
// Registry has no subscriptions.
type Registry struct {
	// DB holds the records of RunRangeChange.
	DB kv.DB
	// GetTimestamp returns a fresh timestamp from placement.
	GetTimestamp func(ctx context.Context) (uint64, error)

	// subscriptionCount spares writes the mutex while nobody subscribes.
	subscriptionCount atomic.Int64
	// mutex is acquired before subscription.mutex.
	mutex         sync.RWMutex
	subscriptions map[*engine.Range][]*subscription
	// changingSpans holds the span of each running RunRangeChange.
	changingSpans []*mvcc.Span
}

// Writer is an mvcc.Writer that reports each Put and Delete to Registry. Every
// transactional write must use one, even while nobody subscribes: a one-phase
// commit that started before a subscription can choose its timestamp after it.
type Writer struct {
	mvcc.Writer
	Registry *Registry
	Range    *engine.Range
}

// PutRecord implements mvcc.Writer.
func (w *Writer) PutRecord(key []byte, record *mvcc.Record) {
	w.Writer.PutRecord(key, record)
	r := w.Registry
	if r == nil || r.subscriptionCount.Load() == 0 || !record.IsVersion() {
		return
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, subscribed := range r.subscriptions[w.Range] {
		subscribed.addRow(newRow(key, record.CommitTS-1, record.CommitTS))
	}
}

func (r *Registry) add(added *subscription) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.subscriptions == nil {
		r.subscriptions = map[*engine.Range][]*subscription{}
	}
	r.subscriptions[added.keyRange] = append(r.subscriptions[added.keyRange], added)
	r.subscriptionCount.Add(1)
	for _, span := range r.changingSpans {
		added.invalidateIfOverlapping(*span)
	}
}

// remove also frees the subscription's buffered rows.
func (r *Registry) remove(removed *subscription) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	rest := slices.DeleteFunc(r.subscriptions[removed.keyRange], func(other *subscription) bool { return other == removed })
	if r.subscriptions[removed.keyRange] = rest; len(rest) == 0 {
		delete(r.subscriptions, removed.keyRange)
	}
	r.subscriptionCount.Add(-1)
	removed.takeRows()
}

// subscription buffers the changed keys of one range for one stream.
type subscription struct {
	request  *cdcpb.ChangeDataRequest
	keyRange *engine.Range
	span     mvcc.Span
	// isInvalidated means that a range change has overlapped the subscription, so the client must subscribe again.
	isInvalidated atomic.Bool
	// availableBytes is the buffer space that the stream's subscriptions share.
	availableBytes *atomic.Int64

	mutex sync.Mutex
	rows  []*cdcpb.Event_Row
	// hasOverflowed means that a row was dropped, so the client must subscribe again.
	hasOverflowed bool
}

func newRow(key []byte, afterTS, commitTS uint64) *cdcpb.Event_Row {
	return &cdcpb.Event_Row{Type: cdcpb.Event_COMMITTED, Key: bytes.Clone(key), StartTs: afterTS, CommitTs: commitTS}
}

func getRowBytes(row *cdcpb.Event_Row) int64 {
	return int64(len(row.Key) + rowOverheadBytes)
}

func (s *subscription) addRow(row *cdcpb.Event_Row) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.availableBytes.Load() <= 0 {
		s.hasOverflowed = true
		return
	}
	s.availableBytes.Add(-getRowBytes(row))
	s.rows = append(s.rows, row)
}

func (s *subscription) takeRows() (rows []*cdcpb.Event_Row, hasOverflowed bool) {
	s.mutex.Lock()
	rows, hasOverflowed, s.rows = s.rows, s.hasOverflowed, nil
	s.mutex.Unlock()
	for _, row := range rows {
		s.availableBytes.Add(getRowBytes(row))
	}
	return rows, hasOverflowed
}
