package migrate

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// snapshotCopier is one process's part in writing the source's content at timestamp to the target.
type snapshotCopier struct {
	*writer
	timestamp, ingestTS uint64
	isRepair            bool
	// meter's spans are the source's regions.
	meter       *progressMeter
	monitor     assignmentMonitor
	fallbackLog rate.Sometimes
	// fallbackTime is nil or the last time at which failed ingests were given up.
	fallbackTime atomic.Pointer[time.Time]

	splitMutex sync.Mutex
	// splitRangeCount is the number of leading ranges that splitAhead has passed.
	splitRangeCount int

	mutex sync.Mutex
	// running holds the spans that goroutines are copying.
	running []*mvcc.Span
	// copied holds what this process has copied since its last update of the state.
	copied spanSet
}

func (w *writer) newSnapshotCopier(initial state, ranges []mvcc.Span) *snapshotCopier {
	c := &snapshotCopier{
		writer: w, timestamp: initial.SyncPoint.SourceTS, ingestTS: initial.IngestTS, isRepair: initial.IsRepair,
		meter: newProgressMeter(ranges), monitor: assignmentMonitor{}, fallbackLog: rate.Sometimes{Interval: time.Minute},
	}
	c.meter.setCopied(initial.Copied)
	c.meter.excludeDoneRanges()
	return c
}

// copyRanges returns once the stored state has all keys as copied, by this process or others.
func (c *snapshotCopier) copyRanges(ctx context.Context) error {
	defer c.startProgressReports(ctx, "copy", c.meter, c.timestamp)()
	group, ctx := errgroup.WithContext(ctx)
	finished := make(chan struct{}, 1)
	group.Go(func() error {
		for {
			assigned, current, err := c.updateAssignment(ctx)
			if err != nil || len(current.Copied.listGaps()) == 0 {
				return err
			}
			for _, span := range assigned {
				group.Go(func() error {
					if err := c.copySpan(ctx, *span, current.Unfenced.overlaps(*span)); err != nil {
						// The span stays assigned, so that its next process fences it.
						return err
					}
					c.removeRunning(span)
					select {
					case finished <- struct{}{}:
					default:
					}
					return nil
				})
			}
			select {
			case <-finished:
			case <-time.After(heartbeatInterval):
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	})
	return group.Wait()
}

// updateAssignment stores this process's progress and heartbeat, and returns the spans that it must start to copy.
func (c *snapshotCopier) updateAssignment(ctx context.Context) (assigned []*mvcc.Span, updated state, _ error) {
	var running spanSet
	c.mutex.Lock()
	for _, span := range c.running {
		running = running.add(*span)
	}
	copied, freeCount := c.copied, c.config.Concurrency-len(c.running)
	c.copied = nil
	c.mutex.Unlock()
	var spans []mvcc.Span
	if err := c.updateState(ctx, func(current *state) {
		current.Copied = current.Copied.addSet(copied)
		current.setAssignment(c.id, running)
		delete(c.monitor, c.id)
		c.monitor.revokeStopped(current, time.Now())
		spans = current.listFreeSpans(c.meter.spans, freeCount)
		current.setAssignment(c.id, running.addSet(spans))
		updated = *current
	}); err != nil {
		return nil, state{}, err
	}
	c.meter.setCopied(updated.Copied)
	c.meter.processCount.Store(int64(len(updated.Assignments)))
	for _, span := range spans {
		assigned = append(assigned, &span)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.running = append(c.running, assigned...)
	return assigned, updated, nil
}

func (c *snapshotCopier) removeRunning(span *mvcc.Span) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.running = slices.DeleteFunc(c.running, func(other *mvcc.Span) bool { return other == span })
}

func (c *snapshotCopier) addCopied(span mvcc.Span) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.copied = c.copied.add(span)
}

// copySpan ingests span, and writes in transactions what the target does not ingest.
func (c *snapshotCopier) copySpan(ctx context.Context, span mvcc.Span, needsFence bool) error {
	if needsFence {
		if err := c.target.fenceIngests(ctx, span); err != nil {
			return err
		}
	}
	progress := c.meter.findRange(span.Start)
	if c.isRepair {
		return c.repairSpan(ctx, span, c.timestamp, progress, c.addCopied)
	}
	rest, err := c.ingestSpan(ctx, span, progress)
	if rest == nil || err != nil {
		return err
	}
	return c.writeDifferences(ctx, *rest, c.source.newScanner(*rest, c.timestamp), &rowScanner{}, progress, c.addCopied)
}

// repairSpan gives span, on the target, the source's content at timestamp.
func (w *writer) repairSpan(ctx context.Context, span mvcc.Span, timestamp uint64, progress *rangeProgress, onWritten func(mvcc.Span)) error {
	now, err := w.target.getTimestamp(ctx)
	if err != nil {
		return err
	}
	return w.writeDifferences(ctx, span, w.source.newChecksumScanner(span, timestamp), w.target.newChecksumScanner(span, now), progress, onWritten)
}

// writeDifferences commits the rows in which two scanners of span differ, and passes each completed part to onWritten.
func (w *writer) writeDifferences(ctx context.Context, span mvcc.Span, source, target *rowScanner, progress *rangeProgress, onWritten func(mvcc.Span)) error {
	var batch []row
	batchBytes := 0
	writeBatch := func(end []byte) error {
		if err := w.source.loadValues(ctx, batch, source.timestamp, func(current *row) bool { return current.checksum != nil }); err != nil {
			return err
		} else if err := w.writePage(ctx, batch); err != nil {
			return err
		}
		onWritten(mvcc.Span{Start: span.Start, End: end})
		span.Start, batch, batchBytes = end, nil, 0
		return nil
	}
	if err := joinRows(ctx, source, target, func(sourceRow, targetRow *row) error {
		if progress.addRow(sourceRow); sourceRow == nil {
			sourceRow = &row{key: targetRow.key, isDeleted: true}
		} else if areRowsEqual(sourceRow, targetRow) {
			return nil
		}
		if isBatchFull(batch, batchBytes, sourceRow) {
			if err := writeBatch(sourceRow.key); err != nil {
				return err
			}
		}
		batch, batchBytes = append(batch, *sourceRow), batchBytes+sourceRow.getSize()
		return nil
	}); err != nil {
		return err
	}
	return writeBatch(span.End)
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
