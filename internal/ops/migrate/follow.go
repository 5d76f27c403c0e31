package migrate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	heartbeatInterval = time.Second
	// heartbeatTimeout is how long state.HeartbeatTS must be seen unchanged for follow to count as stopped.
	heartbeatTimeout = 15 * time.Second
	// minChunkKeyCount keeps a small round from becoming many smaller transactions.
	minChunkKeyCount = 32
)

// unreportedSpan holds the keys that start with "r". TiKV's change-data service takes
// them for raw keys: it drops some of their commits, and ends the subscription at others.
var unreportedSpan = mvcc.Span{Start: []byte("r"), End: []byte("s")}

// Follow applies the source's commits to the target. It returns nil after a
// cut-over, and the error of ctx when that ends.
func (m *Migration) Follow(ctx context.Context) error {
	w, initial, err := m.takeOver(ctx, modeFollow)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer w.startRenewal(ctx, cancel)()
	defer w.clearHeartbeat(ctx)
	storeHeartbeat := func(ctx context.Context) {
		if err := w.storeHeartbeat(ctx); err != nil {
			cancel(err)
		}
	}
	storeHeartbeat(ctx)
	defer startPeriodicTask(ctx, heartbeatInterval, storeHeartbeat)()
	defer w.watchTarget(ctx, initial)()
	if err := w.applyChanges(ctx, false); !errors.Is(err, ErrCutOver) {
		return err
	}
	return nil
}

func (w *writer) storeHeartbeat(ctx context.Context) error {
	now, err := w.target.getTimestamp(ctx)
	if err != nil {
		return err
	}
	return w.updateState(ctx, func(current *state) {
		current.HeartbeatTS = now
		w.source.lockGrace.MinStartTS.Store(current.CutOverTS)
	})
}

func (w *writer) clearHeartbeat(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), placementTimeout)
	defer cancel()
	_ = w.updateState(ctx, func(current *state) { current.HeartbeatTS = 0 }) // It also expires.
}

// applyChanges advances the sync point: once if stopsAtSyncPoint is set, and otherwise until an error.
func (w *writer) applyChanges(ctx context.Context, stopsAtSyncPoint bool) error {
	feed := startFeed(ctx, w.source, w.syncPoint.Load().SourceTS, newChangeSet(w.config.ChangedKeyBytes))
	defer feed.stop()
	defer startPeriodicTask(ctx, progressInterval, func(ctx context.Context) {
		if now, err := w.source.getTimestamp(ctx); err == nil {
			w.printProgress("follow: lag %.1f s, %d keys applied, %s",
				getElapsed(w.syncPoint.Load().SourceTS, now).Seconds(), w.keyCount.Load(), feed.describeRanges())
		}
	})()
	err := w.runRounds(ctx, feed, stopsAtSyncPoint)
	if lastChangeTS := feed.changes.getLastChangeTS(); errors.Is(err, ErrCutOver) && lastChangeTS > w.syncPoint.Load().SourceTS {
		return fmt.Errorf("%w: the commit at %d follows the cut-over and was not applied", ErrSourceIsWritten, lastChangeTS)
	}
	return err
}

func (w *writer) runRounds(ctx context.Context, feed *feed, stopsAtSyncPoint bool) error {
	// No value on the target was read above appliedTS, by this process or a
	// predecessor. A sync point below it could include a later change.
	appliedTS, err := w.source.getTimestamp(ctx)
	for err == nil {
		switch resolvedTS := feed.getResolvedTS(); {
		case resolvedTS > appliedTS:
			appliedTS = resolvedTS
			if err := w.copyKeys(ctx, feed.changes.takeKeys(appliedTS), appliedTS); err != nil {
				return err
			}
			if err := w.copyUnreportedKeys(ctx, feed, appliedTS); err != nil {
				return err
			}
			if err = w.completeRound(ctx, feed, appliedTS, stopsAtSyncPoint); stopsAtSyncPoint {
				return err
			}
		case feed.changes.isHalfFull():
			// A backlog or a long transaction delays the sync point, but not the writes.
			if appliedTS, err = w.source.getTimestamp(ctx); err == nil {
				err = w.copyKeys(ctx, feed.changes.takeKeys(appliedTS), appliedTS)
			}
		case clock.Sleep(feed.ctx, pollInterval) != nil:
			return context.Cause(feed.ctx)
		}
	}
	return err
}

// completeRound stores the sync point together with all else that the feed has reported up to it.
// A range deletion is not applied: row by row, it could delay the sync point for hours.
func (w *writer) completeRound(ctx context.Context, feed *feed, appliedTS uint64, isLast bool) error {
	differingKey, targetCheckedTS, err := w.findUnappliedChange(ctx, feed, appliedTS)
	if err != nil {
		return err
	} else if differingKey != nil {
		w.printProgress("the clusters differ after a range deletion, an ingest or another client's write to the target; run 'kvbridge migrate copy --repair'")
	}
	isTargetCollected, err := w.areUncheckedChangesCollected(ctx)
	if err != nil {
		return err
	}
	return w.storeSyncPoint(ctx, appliedTS, func(current *state) {
		current.LastChangeTS, current.HasLaterWrites = max(current.LastChangeTS, feed.changes.getLastChangeTS()), !isLast
		current.TargetCheckedTS = max(current.TargetCheckedTS, targetCheckedTS)
		if differingKey != nil || isTargetCollected {
			current.invalidateComparisons(current.SyncPoint)
		}
		w.targetCheckpointTS = current.getTargetCheckpointTS()
	})
}

// copyKeys gives keys, on the target, the source's values at timestamp.
func (w *writer) copyKeys(ctx context.Context, keys [][]byte, timestamp uint64) error {
	group, ctx := errgroup.WithContext(ctx)
	for chunk := range slices.Chunk(keys, max(minChunkKeyCount, len(keys)/w.config.Concurrency+1)) {
		group.Go(func() error {
			for reader := w.source.newPageReader(timestamp); len(chunk) > 0; {
				rows, err := reader.getRows(ctx, chunk)
				if err == nil {
					err = w.writePage(ctx, rows)
				}
				if err != nil {
					return err
				}
				chunk = chunk[len(rows):]
			}
			return nil
		})
	}
	return group.Wait()
}

// copyUnreportedKeys compares and repairs unreportedSpan.
// TiDB has no such keys, so for it this costs two empty scans.
func (w *writer) copyUnreportedKeys(ctx context.Context, feed *feed, timestamp uint64) error {
	if !feed.isTiKV.Load() {
		return nil
	}
	keyCount := w.keyCount.Load()
	err := w.repairSpan(ctx, unreportedSpan, timestamp, nil, func(mvcc.Span) {})
	if w.keyCount.Load() > keyCount {
		feed.changes.raiseLastChangeTS(timestamp)
	}
	return err
}

// writePage writes rows in transactions of at most BatchBytes, or of one row.
func (w *writer) writePage(ctx context.Context, rows []row) error {
	for len(rows) > 0 {
		rowCount := 0
		for byteCount := 0; rowCount < len(rows) && !isBatchFull(rows[:rowCount], byteCount, &rows[rowCount]); rowCount++ {
			byteCount += rows[rowCount].getSize()
		}
		if err := w.writeRows(ctx, rows[:rowCount]); err != nil {
			return err
		}
		rows = rows[rowCount:]
	}
	return nil
}
