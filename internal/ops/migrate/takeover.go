package migrate

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/admin"
)

var (
	// ErrOtherData means that the target has data which the migration did not write.
	ErrOtherData = errors.New("--to-pd holds other data")
	// ErrNotCopied means that the command needs a sync point, and there is none.
	ErrNotCopied = errors.New("--to-pd has no complete copy of --from-pd; run 'kvbridge migrate copy' first")
)

// writeMode is the reason for which a process becomes the writer.
type writeMode int

const (
	modeCopy writeMode = iota
	modeRepair
	modeFollow
)

// readStates returns the state of this direction and, if it is newer, the state
// of the opposite direction.
func (m *Migration) readStates(ctx context.Context) (stored state, opposite *state, err error) {
	if stored, err = m.target.readState(ctx); err != nil {
		return state{}, nil, err
	}
	other, err := m.source.readState(ctx)
	if err != nil {
		return state{}, nil, err
	}
	if stored.SourceID != 0 && stored.SourceID != m.source.id {
		// A migration from a third cluster is obsolete if the target has since been copied to the source.
		if other.SourceID == m.target.id && stored.hasSyncPoint() && other.SyncPoint.SourceTS > stored.SyncPoint.TargetTS {
			return stored, &other, nil
		}
		return state{}, nil, fmt.Errorf("%w: it is a copy of cluster %d, and --from-pd is cluster %d; %s",
			ErrOtherData, stored.SourceID, m.source.id, formatReleaseRemedy(stored.SourceID))
	}
	if other.SourceID == m.target.id && other.Generation > stored.Generation {
		opposite = &other
	}
	return stored, opposite, nil
}

// takeOver makes this process the writer, after all checks that protect the
// target's data have passed. It returns the state from which to continue.
func (m *Migration) takeOver(ctx context.Context, mode writeMode) (_ *writer, _ state, err error) {
	defer func() {
		if errors.Is(err, ErrSuperseded) {
			m.removeSafePointsIfReleased(ctx)
		}
	}()
	stored, opposite, err := m.readStates(ctx)
	if err != nil {
		return nil, state{}, err
	}
	now, err := m.target.getTimestamp(ctx)
	if err != nil {
		return nil, state{}, err
	}
	m.target.lockGrace.MinStartTS.Store(now)
	if mode == modeRepair {
		if err := m.checkRepairAllowed(ctx, stored); err != nil {
			return nil, state{}, err
		}
	}
	next, err := m.planState(ctx, stored, opposite, mode)
	if err != nil {
		return nil, state{}, err
	}
	if opposite != nil {
		// A follow in the opposite direction would send this process's writes back.
		if err := m.source.updateState(ctx, func(current *state) error {
			if current.WriterID != opposite.WriterID {
				return ErrSuperseded
			}
			current.IsCutOver, current.IsReversed, current.IsResumable = true, true, false
			return nil
		}); err != nil {
			return nil, state{}, err
		}
	}
	ingestTS, err := m.target.getTimestamp(ctx)
	if err != nil {
		return nil, state{}, err
	}
	w := &writer{Migration: m, id: rand.Text()}
	w.syncPoint.Store(new(next.SyncPoint))
	next.Version, next.SourceID, next.TargetID, next.WriterID, next.HeartbeatTS = stateVersion, m.source.id, m.target.id, w.id, 0
	next.HasLaterWrites = true
	err = m.target.updateState(ctx, func(current *state) error {
		if current.WriterID != w.id && (current.WriterID != stored.WriterID || current.IsCutOver != stored.IsCutOver || current.IsResumable != stored.IsResumable) {
			return ErrSuperseded
		}
		if current.SourceID == m.source.id && next.Generation == current.Generation && next.hasSyncPoint() {
			// A comparison may have ended since stored was read.
			next.Compared, next.MinCompared, next.CutOverTS = current.Compared, current.MinCompared, current.CutOverTS
		}
		next.inheritSnapshot(current, stored.WriterID)
		if !next.hasSyncPoint() {
			next.IngestTS = cmp.Or(next.IngestTS, ingestTS)
			next.setAssignment(w.id, nil)
		}
		*current = next
		return nil
	})
	return w, next, err
}

func (m *Migration) planState(ctx context.Context, next state, opposite *state, mode writeMode) (_ state, err error) {
	switch {
	case opposite != nil:
		if err := m.checkReversal(ctx, opposite, mode); err != nil {
			return state{}, err
		}
		next = state{Generation: opposite.Generation + 1, SyncPoint: opposite.SyncPoint.swapSides()}
		next.MinCompared = next.SyncPoint
	case next.IsCutOver && !next.IsResumable:
		return state{}, ErrCutOver
	case next.IsCutOver:
		if key, err := m.findLaterWrite(ctx, m.target, next.SyncPoint); err != nil {
			return state{}, err
		} else if key != nil {
			return state{}, fmt.Errorf("key %s was written on --to-pd: %w", key.Describe(), ErrCutOver)
		}
		next.IsCutOver, next.IsResumable, next.Deferred = false, false, nil
	case mode == modeFollow && !next.hasSyncPoint():
		return state{}, ErrNotCopied
	case next.Generation == 0:
		if err := m.checkTargetEmpty(ctx); err != nil {
			return state{}, err
		}
		return m.planSnapshot(ctx, 1, false)
	}
	if mode == modeRepair && !next.IsRepair {
		return m.planSnapshot(ctx, next.Generation, true)
	}
	err = m.retainVersions(ctx, next.SyncPoint)
	if mode == modeRepair && errors.Is(err, ErrVersionsCollected) {
		return m.planSnapshot(ctx, next.Generation, true)
	}
	if err == nil && !next.HasLaterWrites {
		err = m.checkTargetUnchanged(ctx, next.SyncPoint, opposite)
	} else if next.hasSyncPoint() {
		next.HasUncheckedWrites = true
	}
	return next, err
}

// checkReversal returns nil if the application has moved to the target of opposite. Without a
// cut-over, the evidence is a write there after a completed copy. An unchanged source is none.
func (m *Migration) checkReversal(ctx context.Context, opposite *state, mode writeMode) error {
	if opposite.IsCutOver {
		return nil
	}
	refusal := fmt.Errorf("%w: it is the source of a migration to --from-pd that was not cut over", ErrOtherData)
	if !opposite.hasSyncPoint() || opposite.HasLaterWrites {
		return refusal
	}
	point := opposite.SyncPoint.swapSides()
	if key, err := m.findLaterWrite(ctx, m.source, point); key == nil {
		return cmp.Or(err, refusal)
	}
	err := m.source.checkRetained(ctx, point.SourceTS)
	if err == nil && opposite.HasUncheckedWrites {
		err = m.checkSnapshotsEqual(ctx, point)
	}
	if mode != modeRepair {
		return err
	}
	// With exchanged addresses a repair could delete the original's rows, so it is accepted only if a copy is impossible.
	if !errors.Is(err, ErrVersionsCollected) && !errors.Is(err, ErrClustersDiffer) {
		return cmp.Or(err, refusal)
	}
	return m.checkTargetUnchanged(ctx, point, opposite)
}

// checkSnapshotsEqual compares all keys at point, and returns ErrClustersDiffer for a difference.
func (m *Migration) checkSnapshotsEqual(ctx context.Context, point SyncPoint) error {
	result, err := m.compareAndRecord(ctx, mvcc.Span{}, point)
	if err == nil && result.DifferenceCount > 0 {
		return fmt.Errorf("%w\n%v", ErrClustersDiffer, result)
	}
	return err
}

func (m *Migration) planSnapshot(ctx context.Context, generation int, isRepair bool) (next state, err error) {
	next = state{Generation: generation, IsRepair: isRepair}
	if next.SyncPoint.SourceTS, err = m.source.getTimestamp(ctx); err != nil {
		return state{}, err
	}
	// Timestamps that cannot be raised must fail the copy before it has run for hours.
	if err := m.target.raiseTimestamps(ctx, next.SyncPoint.SourceTS); err != nil {
		return state{}, err
	}
	return next, m.retainVersions(ctx, next.SyncPoint)
}

func (m *Migration) checkTargetEmpty(ctx context.Context) error {
	now, err := m.target.getTimestamp(ctx)
	if err != nil {
		return err
	}
	first, err := m.target.newScanner(mvcc.Span{}, now).peekRow(ctx)
	if first != nil {
		return fmt.Errorf("%w: its first key is %s", ErrOtherData, admin.Key(first.key).Describe())
	}
	return err
}

// checkTargetUnchanged fails if the target has changed since point.
func (m *Migration) checkTargetUnchanged(ctx context.Context, point SyncPoint, opposite *state) error {
	key, err := m.findLaterWrite(ctx, m.target, point)
	if key == nil {
		return err
	}
	remedy := "'kvbridge migrate copy --repair' discards such writes"
	if opposite != nil && !opposite.IsCutOver {
		remedy = "check whether --from-pd and --to-pd are exchanged"
	} else if opposite != nil {
		remedy = "to keep such writes, run 'cut-over' and then 'follow' in the previous direction; 'kvbridge migrate copy --repair' discards them"
	}
	return fmt.Errorf("%w: key %s was written there after the last sync point, %d; %s", ErrOtherData, key.Describe(), point.TargetTS, remedy)
}
