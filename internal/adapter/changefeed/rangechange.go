package changefeed

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

const (
	// rangeChangeTimeout bounds a range change in one region. The record of one
	// that fails or is interrupted keeps that deadline as its EndTS.
	rangeChangeTimeout = 10 * time.Minute
	// recordTimeout bounds the fetch of a timestamp and the write of a record.
	recordTimeout = 10 * time.Second
)

// RunRangeChange calls apply, which deletes span or, if flashbackCommitTS is not 0,
// restores it at that timestamp. It first ends the overlapping subscriptions and
// stores a record, from which their successors on any adapter report the change.
func (r *Registry) RunRangeChange(ctx context.Context, span mvcc.Span, flashbackCommitTS uint64, apply func(context.Context) error) error {
	if r == nil || span.IsEmpty() {
		return apply(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, rangeChangeTimeout)
	defer cancel()
	defer r.excludeSubscriptions(&span)()
	pending := topology.RangeChange{FlashbackCommitTS: flashbackCommitTS, StartKey: span.Start, EndKey: span.End}
	if err := r.callWithTimestamp(ctx, func(ctx context.Context, now uint64) error {
		pending.StartTS, pending.EndTS = now, now+oracle.ComposeTS(rangeChangeTimeout.Milliseconds(), 0)
		return topology.WriteRangeChange(ctx, r.DB, pending)
	}); err != nil {
		return fmt.Errorf("%w: record the range change: %s", engine.ErrUnavailable, err.Error())
	}
	if err := apply(ctx); err != nil {
		return err
	}
	// After a failure the pending record stays, which only causes repeated reports.
	_ = r.callWithTimestamp(ctx, func(ctx context.Context, now uint64) error {
		completed := pending
		completed.EndTS = now
		return topology.WriteRangeChange(ctx, r.DB, completed, pending)
	})
	return nil
}

func (r *Registry) callWithTimestamp(ctx context.Context, call func(ctx context.Context, now uint64) error) error {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	now, err := r.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	return call(ctx, now)
}

// excludeSubscriptions invalidates each subscription that overlaps span, until release is called.
func (r *Registry) excludeSubscriptions(span *mvcc.Span) (release func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.changingSpans = append(r.changingSpans, span)
	for _, subscriptions := range r.subscriptions {
		for _, subscribed := range subscriptions {
			subscribed.invalidateIfOverlapping(*span)
		}
	}
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.changingSpans = slices.DeleteFunc(r.changingSpans, func(other *mvcc.Span) bool { return other == span })
	}
}

func (s *subscription) invalidateIfOverlapping(span mvcc.Span) {
	if !s.span.Intersect(span).IsEmpty() {
		s.isInvalidated.Store(true)
	}
}

// newDeletionRow uses the type UNKNOWN, which TiKV never sends and earlier clients ignore.
func newDeletionRow(span mvcc.Span) *cdcpb.Event_Row {
	return &cdcpb.Event_Row{Type: cdcpb.Event_UNKNOWN, OpType: cdcpb.Event_Row_DELETE, Key: span.Start, Value: span.End}
}

// ParseDeletionRow returns the span in which row says that a range may have been deleted.
func ParseDeletionRow(row *cdcpb.Event_Row) (_ mvcc.Span, isDeletion bool) {
	return mvcc.Span{Start: row.Key, End: row.Value}, row.Type == cdcpb.Event_UNKNOWN && row.OpType == cdcpb.Event_Row_DELETE
}
