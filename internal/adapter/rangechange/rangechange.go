// Package rangechange records range deletions, ingests and flashbacks in the store. A scan that has outlived
// its region, and a change-data client that needs every change, cannot find those by commit timestamps.
package rangechange

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// rangeChangeTimeout bounds a range change in one region. The record of one
	// that fails or is interrupted keeps that deadline as its EndTS.
	rangeChangeTimeout = 10 * time.Minute
	// recordTimeout bounds the fetch of a timestamp and the write of a record.
	recordTimeout = 10 * time.Second
)

// Recorder writes the records. A nil Recorder writes none.
type Recorder struct {
	DB kv.DB
	// GetTimestamp returns a fresh timestamp from placement.
	GetTimestamp func(ctx context.Context) (uint64, error)
}

// RunRangeChange calls apply, which deletes span, ingests rows into it or, if flashbackCommitTS is not 0,
// restores it at that timestamp. It first stores a record.
func (r *Recorder) RunRangeChange(ctx context.Context, span mvcc.Span, flashbackCommitTS uint64, apply func(context.Context) error) error {
	if r == nil || span.IsEmpty() {
		return apply(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, rangeChangeTimeout)
	defer cancel()
	pending := topology.RangeChange{FlashbackCommitTS: flashbackCommitTS, StartKey: span.Start, EndKey: span.End}
	if err := r.callWithTimestamp(ctx, func(ctx context.Context, now uint64) error {
		pending.StartTS, pending.EndTS = now, computeDeadlineTS(now)
		return topology.WriteRangeChange(ctx, r.DB, pending)
	}); err != nil {
		return fmt.Errorf("%w: record the range change: %s", engine.ErrUnavailable, err.Error())
	}
	if err := apply(ctx); err != nil {
		return err
	}
	// After a failure the pending record stays, which only causes repeated reports.
	_ = r.callWithTimestamp(ctx, func(ctx context.Context, now uint64) error { return r.completeRecord(ctx, pending, now) })
	return nil
}

// MakeFutureRowsRecord returns what the publication of an ingest into span must also store. If its greatest commit
// timestamp maxCommitTS is above the fresh timestamp now, it changes reads until maxCommitTS, and a second record says so.
func (r *Recorder) MakeFutureRowsRecord(span mvcc.Span, now, maxCommitTS uint64) []kv.Pair {
	if r == nil || maxCommitTS <= now {
		return nil
	}
	return []kv.Pair{topology.RangeChange{StartTS: now, EndTS: maxCommitTS, StartKey: span.Start, EndKey: span.End}.MakePair(r.DB.Limits())}
}

func computeDeadlineTS(startTS uint64) uint64 {
	return startTS + oracle.ComposeTS(rangeChangeTimeout.Milliseconds(), 0)
}

// GetChangeTS returns the latest timestamp at which record proves a change: its start while it is pending, and then its end.
func GetChangeTS(record topology.RangeChange) uint64 {
	if record.EndTS == computeDeadlineTS(record.StartTS) {
		return record.StartTS
	}
	return record.EndTS
}

// ReadChangedSpans returns the spans of the range changes that had not ended at sinceTS.
func (r *Recorder) ReadChangedSpans(ctx context.Context, sinceTS uint64) (spans []mvcc.Span, err error) {
	records, err := topology.ReadRangeChanges(ctx, r.DB, sinceTS)
	for _, record := range records {
		spans = append(spans, mvcc.Span{Start: record.StartKey, End: record.EndKey})
	}
	return spans, err
}

// completeRecord lowers the EndTS of pending to endTS. For a flashback it also replaces the records
// of interrupted attempts, which would report the restored keys as changed until their deadline.
func (r *Recorder) completeRecord(ctx context.Context, pending topology.RangeChange, endTS uint64) error {
	completed, replaced := pending, []topology.RangeChange{pending}
	completed.EndTS = endTS
	if pending.FlashbackCommitTS != 0 {
		attempts, err := r.readPendingAttempts(ctx, mvcc.Span{Start: pending.StartKey, End: pending.EndKey}, pending.FlashbackCommitTS, endTS)
		if err != nil {
			return err
		}
		replaced = append(replaced, attempts...)
	}
	return topology.WriteRangeChange(ctx, r.DB, completed, replaced...)
}

// CompleteFlashback completes the records of the attempts that were interrupted
// after they had restored all of span at commitTS. A failure leaves them pending.
func (r *Recorder) CompleteFlashback(ctx context.Context, span mvcc.Span, commitTS uint64) {
	if r == nil || commitTS == 0 {
		return
	}
	_ = r.callWithTimestamp(ctx, func(ctx context.Context, now uint64) error {
		attempts, err := r.readPendingAttempts(ctx, span, commitTS, now)
		if err != nil || len(attempts) == 0 {
			return err
		}
		return r.completeRecord(ctx, attempts[0], now)
	})
}

// AbortFlashbacks completes the records of all interrupted flashbacks that overlap span. A failure leaves them pending.
func (r *Recorder) AbortFlashbacks(ctx context.Context, span mvcc.Span) {
	if r == nil {
		return
	}
	_ = r.callWithTimestamp(ctx, func(ctx context.Context, now uint64) error {
		records, err := topology.ReadRangeChanges(ctx, r.DB, now)
		for _, record := range records {
			if err == nil && record.FlashbackCommitTS != 0 && !span.Intersect(mvcc.Span{Start: record.StartKey, End: record.EndKey}).IsEmpty() {
				err = r.completeRecord(ctx, record, now)
			}
		}
		return err
	})
}

func (r *Recorder) readPendingAttempts(ctx context.Context, span mvcc.Span, commitTS, now uint64) ([]topology.RangeChange, error) {
	records, err := topology.ReadRangeChanges(ctx, r.DB, now)
	return slices.DeleteFunc(records, func(record topology.RangeChange) bool {
		return record.FlashbackCommitTS != commitTS || !record.HasBounds(span.Start, span.End)
	}), err
}

func (r *Recorder) callWithTimestamp(ctx context.Context, call func(ctx context.Context, now uint64) error) error {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	now, err := r.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	return call(ctx, now)
}
