package migrate

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/cdcproto"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/admin"
	"github.com/parvane/kvbridge/internal/ops/cdcclient"
)

// rangeRetention is the TTL of the service safe point of RestoreRange.
const rangeRetention = 5 * time.Minute

// ErrRangeWritten means that another client wrote to the span during RestoreRange.
var ErrRangeWritten = errors.New("another client has written to the range meanwhile; stop its writes and run this command again")

// ErrHistoryChanged means that a read at the timestamp of RestoreRange may no longer return the state of that time.
var ErrHistoryChanged = errors.New("a range deletion or an ingest in the range has followed --timestamp")

const backupRemedy = "run 'kvbridge restore --timestamp' into another cluster, and pass that as --from-pd, without --timestamp"

// RangeResult describes the work of RestoreRange.
type RangeResult struct {
	Timestamp uint64
	// KeyCount is that of the source, of which WrittenCount differed. DeletedCount were only on the target.
	KeyCount, WrittenCount, DeletedCount int64
}

// String returns the result as key=value pairs.
func (r RangeResult) String() string {
	return fmt.Sprintf("timestamp=%d keys=%d written=%d deleted=%d", r.Timestamp, r.KeyCount, r.WrittenCount, r.DeletedCount)
}

// RestoreRange makes span on the target equal to the source's at timestamp, or now if that is 0. The clusters
// may be the same. It commits only the differences, keeps no state, and can be repeated after any failure.
func (m *Migration) RestoreRange(ctx context.Context, span mvcc.Span, timestamp uint64) (result RangeResult, err error) {
	now, err := m.source.getTimestamp(ctx)
	switch {
	case err != nil:
		return result, err
	case timestamp > now:
		return result, fmt.Errorf("--timestamp %d is %v in the future", timestamp, getElapsed(now, timestamp))
	case timestamp == 0 && m.source.id == m.target.id:
		return result, errors.New("--timestamp is required unless --from-pd is another cluster")
	case timestamp == 0:
		timestamp = now
	}
	defer func() {
		if errors.Is(err, ErrVersionsCollected) {
			err = fmt.Errorf("%w: the GC safe point has passed --timestamp; %s", ErrVersionsCollected, backupRemedy)
		}
	}()
	serviceID := "kvbridge-restore-range-" + rand.Text()
	if err := m.source.setSafePoint(ctx, serviceID, timestamp, rangeRetention); err != nil {
		return result, err
	}
	stopRenewal := startPeriodicTask(ctx, rangeRetention/10, func(ctx context.Context) {
		_ = m.source.setSafePoint(ctx, serviceID, timestamp, rangeRetention) // checkRetained notices a loss.
	})
	defer func() {
		stopRenewal()
		ctx, cancel := context.WithTimeout(ctx, placementTimeout)
		defer cancel()
		_ = m.source.removeSafePoint(ctx, serviceID) // It also expires.
	}()
	if timestamp != now {
		if err := m.source.checkNoRangeChange(ctx, span, timestamp); err != nil {
			return result, err
		}
	}
	if first, err := m.source.newScanner(span, timestamp).peekRow(ctx); err != nil {
		return result, err
	} else if first == nil {
		return result, fmt.Errorf("the source has no key in the range at timestamp %d, so nothing was changed; check the table ID or the keys", timestamp)
	}
	w := &writer{Migration: m, isStateless: true}
	if result, err = m.visitDifferences(ctx, "restore", span, timestamp, func(ctx context.Context, rows []row) error {
		// A row that garbage collection has hidden from the source's snapshot must not be deleted.
		if err := m.source.checkRetained(ctx, timestamp); err != nil {
			return err
		}
		return w.writeRows(ctx, rows)
	}); err != nil {
		return result, err
	}
	_, err = m.visitDifferences(ctx, "verify", span, timestamp, func(_ context.Context, rows []row) error {
		return fmt.Errorf("key %s differs: %w", admin.Key(rows[0].key).Describe(), ErrRangeWritten)
	})
	if err == nil && timestamp != now {
		// A range change during the run has changed both snapshots alike.
		err = m.source.checkNoRangeChange(ctx, span, timestamp)
	}
	return result, err
}

// checkNoRangeChange asks the change feed of span, which reports the range changes since sinceTS before any later resolved timestamp.
func (c *cluster) checkNoRangeChange(ctx context.Context, span mvcc.Span, sinceTS uint64) error {
	subscriber := cdcclient.NewSubscriber(cdcclient.Config{
		Placement: c.store.GetPDClient(), Security: c.security, Span: span, CheckpointTS: sinceTS,
		SelectFeature: func(*metapb.Store) string { return cdcproto.ChangedKeysFeature },
		OnFailure:     func(description string, err error) { c.logFailure(ctx, description, err) },
		OnRow: func(_ context.Context, row *cdcpb.Event_Row) error {
			if changed, isRangeRow := cdcproto.ParseRangeRow(row); isRangeRow && !changed.Intersect(span).IsEmpty() {
				return fmt.Errorf("%w; %s", ErrHistoryChanged, backupRemedy)
			}
			return nil
		},
	})
	feedContext, cancel := context.WithCancelCause(ctx)
	defer startBackgroundTask(feedContext, func(ctx context.Context) { cancel(subscriber.Run(ctx)) })()
	defer startPeriodicTask(feedContext, stallTimeout, func(ctx context.Context) {
		slog.Info("waiting for the change feed, and for the range's transactions that began before --timestamp")
		if err := c.resolveSpan(ctx, span, sinceTS); err != nil {
			c.logFailure(ctx, "resolve expired locks", err)
		}
	})()
	for subscriber.GetResolvedTS() <= sinceTS {
		if clock.Sleep(feedContext, pollInterval) != nil {
			return context.Cause(feedContext)
		}
	}
	return nil
}

// visitDifferences calls visit concurrently with batches of the writes that the target needs.
func (m *Migration) visitDifferences(
	ctx context.Context, activity string, span mvcc.Span, sourceTS uint64, visit func(ctx context.Context, rows []row) error,
) (RangeResult, error) {
	ranges, err := m.source.listRanges(ctx, span)
	if err != nil {
		return RangeResult{}, err
	}
	var doneCount, keyCount, writtenCount, deletedCount atomic.Int64
	defer startPeriodicTask(ctx, progressInterval, func(context.Context) {
		m.printProgress("%s: %d of %d regions, %d keys", activity, doneCount.Load(), len(ranges), keyCount.Load())
	})()
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(m.config.Concurrency)
	for _, part := range ranges {
		group.Go(func() error {
			defer doneCount.Add(1)
			targetTS, err := m.target.getTimestamp(groupContext)
			if err != nil {
				return err
			}
			var batch []row
			batchBytes := 0
			err = joinRows(groupContext, m.source.newScanner(part, sourceTS), m.target.newScanner(part, targetTS), func(sourceRow, targetRow *row) (err error) {
				if sourceRow == nil {
					sourceRow = &row{key: targetRow.key, isDeleted: true}
					deletedCount.Add(1)
				} else if keyCount.Add(1); areRowsEqual(sourceRow, targetRow) {
					return nil
				} else {
					writtenCount.Add(1)
				}
				if isBatchFull(batch, batchBytes, sourceRow) {
					err, batch, batchBytes = visit(groupContext, batch), nil, 0
				}
				batch, batchBytes = append(batch, *sourceRow), batchBytes+sourceRow.getSize()
				return err
			})
			if err != nil || len(batch) == 0 {
				return err
			}
			return visit(groupContext, batch)
		})
	}
	if err = group.Wait(); err == nil {
		err = m.source.checkRetained(ctx, sourceTS)
	}
	return RangeResult{sourceTS, keyCount.Load(), writtenCount.Load(), deletedCount.Load()}, err
}
