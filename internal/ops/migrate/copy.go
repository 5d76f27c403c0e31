package migrate

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// CopyResult describes the work of one Copy.
type CopyResult struct {
	SyncPoint           SyncPoint
	KeyCount, ByteCount int64
	Duration            time.Duration
}

// String returns the result as key=value pairs.
func (r CopyResult) String() string {
	return fmt.Sprintf("keys=%d bytes=%d seconds=%.1f mib_per_second=%.1f %v",
		r.KeyCount, r.ByteCount, r.Duration.Seconds(), float64(r.ByteCount)/mebibyte/r.Duration.Seconds(), r.SyncPoint)
}

// Copy brings the target to one snapshot of the source. It resumes an interrupted
// snapshot, and after a sync point it writes only the changes. With isRepair it
// reads both clusters in full and overwrites whatever differs on the target.
func (m *Migration) Copy(ctx context.Context, isRepair bool) (CopyResult, error) {
	startTime, mode := time.Now(), modeCopy
	if isRepair {
		mode = modeRepair
	}
	w, initial, err := m.takeOver(ctx, mode)
	if err != nil {
		return CopyResult{}, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stopRenewal := w.startRenewal(ctx, cancel)
	if initial.hasSyncPoint() {
		err = w.applyChanges(ctx, true)
	} else {
		err = (&snapshotCopier{writer: w, timestamp: initial.SyncPoint.SourceTS, isRepair: initial.IsRepair, copied: initial.Copied}).copyAll(ctx)
	}
	stopRenewal()
	if err == nil {
		err = m.raiseTargetTimestamps(ctx)
	}
	point := *w.syncPoint.Load()
	if err == nil {
		err = w.renewSafePoints(ctx, point)
	}
	return CopyResult{SyncPoint: point, KeyCount: w.keyCount.Load(), ByteCount: w.byteCount.Load(), Duration: time.Since(startTime)}, err
}

// raiseTargetTimestamps makes the target's timestamps exceed all that the source
// has issued. TiDB stores timestamps in its schema and statistics, and compares them.
func (m *Migration) raiseTargetTimestamps(ctx context.Context) error {
	sourceTS, err := m.source.getTimestamp(ctx)
	if err != nil {
		return err
	}
	return m.target.raiseTimestamps(ctx, sourceTS)
}

// snapshotCopier writes the source's content at timestamp to the target.
type snapshotCopier struct {
	*writer
	timestamp uint64
	isRepair  bool
	// writes is shared by all ranges, so that a single large range is written in parallel too.
	writes        *errgroup.Group
	readByteCount atomic.Int64

	mutex  sync.Mutex
	copied spanSet
}

func (c *snapshotCopier) copyAll(ctx context.Context) error {
	ranges, err := c.source.listRanges(ctx, c.copied.listGaps()...)
	if err != nil {
		return err
	}
	if len(c.copied) > 0 {
		c.printProgress("copy: resuming the snapshot at %d", c.timestamp)
	}
	if err := c.copyRanges(ctx, ranges); err != nil {
		return err
	}
	return c.storeSyncPoint(ctx, c.timestamp, func(current *state) {
		current.Copied, current.IsRepair, current.HasLaterWrites = nil, false, false
		current.invalidateComparisons(current.SyncPoint)
	})
}

func (c *snapshotCopier) copyRanges(ctx context.Context, ranges []mvcc.Span) error {
	var doneCount atomic.Int64
	startTime := time.Now()
	defer startPeriodicTask(ctx, progressInterval, func(ctx context.Context) {
		c.mutex.Lock()
		copied := c.copied
		c.mutex.Unlock()
		// writeRows meets the same failure and reports it.
		_ = c.updateState(ctx, func(current *state) { current.Copied = copied })
		c.printProgress("copy: %s", formatProgress(startTime, doneCount.Load(), int64(len(ranges)), c.readByteCount.Load()))
	})()
	c.writes, ctx = errgroup.WithContext(ctx)
	c.writes.SetLimit(c.config.Concurrency)
	// The writes outlive the reads, so they must not use the context of reads.
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(c.config.Concurrency)
	for _, span := range ranges {
		reads.Go(func() error {
			defer doneCount.Add(1)
			return c.readRange(readContext, span, func(part mvcc.Span, rows []row) error {
				c.writes.Go(func() error { return c.writeBatch(ctx, part, rows) })
				return context.Cause(ctx)
			})
		})
	}
	readErr := reads.Wait()
	if err := c.writes.Wait(); err != nil {
		return err
	}
	return readErr
}

// readRange divides span into consecutive parts, and calls submit with the rows to write in each.
func (c *snapshotCopier) readRange(ctx context.Context, span mvcc.Span, submit func(part mvcc.Span, rows []row) error) error {
	target := &rowScanner{}
	if c.isRepair {
		now, err := c.target.getTimestamp(ctx)
		if err != nil {
			return err
		}
		target = c.target.newScanner(span, now)
	}
	var batch []row
	batchBytes, needsSplit := 0, !c.isRepair
	if err := joinRows(ctx, c.source.newScanner(span, c.timestamp), target, func(sourceRow, targetRow *row) error {
		if sourceRow == nil {
			sourceRow = &row{key: targetRow.key, isDeleted: true}
		} else if c.readByteCount.Add(int64(sourceRow.getSize())); areRowsEqual(sourceRow, targetRow) {
			return nil
		}
		if isBatchFull(batch, batchBytes, sourceRow) {
			if needsSplit {
				// This spreads the writes over the target's nodes.
				c.target.splitAtBounds(ctx, span, true)
			}
			if err := submit(mvcc.Span{Start: span.Start, End: sourceRow.key}, batch); err != nil {
				return err
			}
			span.Start, batch, batchBytes, needsSplit = sourceRow.key, nil, 0, false
		}
		batch, batchBytes = append(batch, *sourceRow), batchBytes+sourceRow.getSize()
		return nil
	}); err != nil {
		return err
	}
	return submit(span, batch)
}

// isBatchFull reports whether next must start a new transaction. batch is in key order, and has byteCount bytes.
func isBatchFull(batch []row, byteCount int, next *row) bool {
	if len(batch) == 0 {
		return false
	}
	// Each lock holds the primary key, which is the first key that is not empty.
	primaryBytes := cmp.Or(len(batch[0].key), len(batch[min(1, len(batch)-1)].key))
	return len(batch) == maxPageRowCount || byteCount+next.getSize() > BatchBytes || len(batch)*primaryBytes > BatchBytes
}

func (c *snapshotCopier) writeBatch(ctx context.Context, part mvcc.Span, rows []row) error {
	if len(rows) > 0 {
		if err := c.writeRows(ctx, rows); err != nil {
			return err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.copied = c.copied.add(part)
	return nil
}
