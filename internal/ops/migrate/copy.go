package migrate

import (
	"context"
	"errors"
	"fmt"
	"time"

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
	// A source whose regions cannot be read must fail before anything is stored.
	ranges, err := m.source.listRanges(ctx, mvcc.Span{})
	if err != nil {
		return CopyResult{}, err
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
		err = w.copySnapshot(ctx, initial, ranges)
	}
	stopRenewal()
	if err == nil {
		err = m.raiseTargetTimestamps(ctx)
	}
	if err == nil {
		err = w.renewSafePoints(ctx, *w.syncPoint.Load())
	}
	return w.getResult(startTime), err
}

func (w *writer) getResult(startTime time.Time) CopyResult {
	return CopyResult{SyncPoint: *w.syncPoint.Load(), KeyCount: w.keyCount.Load(), ByteCount: w.byteCount.Load(), Duration: time.Since(startTime)}
}

func (w *writer) copySnapshot(ctx context.Context, initial state, ranges []mvcc.Span) error {
	if len(initial.Copied) > 0 {
		w.printProgress("copy: resuming the snapshot at %d", initial.SyncPoint.SourceTS)
	}
	if err := w.newSnapshotCopier(initial, ranges).copyRanges(ctx); err != nil {
		return err
	}
	return w.storeSyncPoint(ctx, initial.SyncPoint.SourceTS, func(current *state) {
		current.Copied, current.Assignments, current.Unfenced, current.IngestTS = nil, nil, nil, 0
		current.IsRepair, current.HasLaterWrites = false, false
		current.invalidateComparisons(current.SyncPoint)
	})
}

// JoinCopy copies ranges of the snapshot that Copy has started in another process, and
// returns once all of them are copied. Only that process stores the sync point.
func (m *Migration) JoinCopy(ctx context.Context) (CopyResult, error) {
	startTime := time.Now()
	ranges, err := m.source.listRanges(ctx, mvcc.Span{})
	if err != nil {
		return CopyResult{}, err
	}
	w, initial, err := m.joinSnapshot(ctx)
	if err == nil {
		err = w.newSnapshotCopier(initial, ranges).copyRanges(ctx)
	}
	if errors.Is(err, errSnapshotComplete) {
		m.printProgress("copy: %v", err)
		err = nil
	}
	return w.getResult(startTime), err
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
