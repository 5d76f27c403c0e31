package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

var (
	// ErrComparisonPending means that the command would give up the way back before a deferred comparison has ended.
	ErrComparisonPending = errors.New("the snapshot of 'cut-over --defer-compare' has not been compared; run that command again, with the addresses that it had")
	// ErrDeferredComparisonFailed means that the application runs, or was about to run, on a target that is not the source's equal.
	ErrDeferredComparisonFailed = errors.New("the target is not known to have had the source's content at the cut-over. The old source is intact. " +
		"To return to it, keep 'follow' running in the reverse direction, stop the front ends, and run 'cut-over --defer-compare' in that direction. " +
		"If no front end has written to the target, run 'copy --repair' and 'follow' in the first direction instead")
)

// deferredComparison is the comparison that a cut-over has left until after its write pause. Its snapshots are state.SyncPoint.
type deferredComparison struct {
	Passed spanSet `json:"passed,omitempty"`
	// HasFailed means that the snapshots differ, or can no longer be read.
	HasFailed bool `json:"has_failed,omitempty"`
}

// getDeferredServiceID names the service safe point that keeps a deferred comparison with other possible.
// The one of getServiceID advances with the reverse follow.
func getDeferredServiceID(other *cluster) string {
	return fmt.Sprintf("kvbridge-cut-over-%d", other.id)
}

func (m *Migration) removeDeferredSafePoints(ctx context.Context) error {
	return errors.Join(m.target.removeSafePoint(ctx, getDeferredServiceID(m.source)), m.source.removeSafePoint(ctx, getDeferredServiceID(m.target)))
}

// isReturnAfterFailure reports whether this direction is the way back from a cut-over whose deferred comparison
// has failed. The clusters then differ, and the target is the one to trust.
func (m *Migration) isReturnAfterFailure(ctx context.Context) (bool, error) {
	previous, err := m.source.readState(ctx)
	return previous.SourceID == m.target.id && previous.IsReversed && previous.Deferred != nil && previous.Deferred.HasFailed, err
}

// printAssumptions names what the cut-over at final has not verified.
func (m *Migration) printAssumptions(final state) {
	if final.Deferred == nil {
		m.printProgress("cut-over: this is the return after a failed comparison, so nothing is compared. " +
			"--to-pd has its own rows as of the first cut-over, and every later commit of --from-pd")
		return
	}
	m.printProgress("cut-over: assuming that in the %v since the last passed compare, nothing has changed either cluster past its change feed: "+
		"no ingest (ADD INDEX, IMPORT INTO, Lightning, BR), no range deletion (DROP, TRUNCATE) and no MODIFY COLUMN. TiDB's schema version is unchanged",
		getElapsed(final.Compared.OldestSourceTS, final.SyncPoint.SourceTS).Round(time.Second))
}

// compareIfReversed runs a deferred comparison if the reverse direction has started. The source is then written, so nothing else can be checked.
func (m *Migration) compareIfReversed(ctx context.Context) (_ SyncPoint, isReversed bool, _ error) {
	stored, err := m.target.readState(ctx)
	if err != nil || stored.SourceID != m.source.id || stored.Deferred == nil || !stored.IsReversed {
		return SyncPoint{}, false, err
	}
	return stored.SyncPoint, true, m.compareAfterCutOver(ctx, stored, nil)
}

// compareAfterCutOver calls onCutOver, if set, as soon as the snapshots of final are retained, and then compares them.
func (m *Migration) compareAfterCutOver(ctx context.Context, final state, onCutOver func(SyncPoint)) error {
	point := final.SyncPoint
	err := cmp.Or(m.source.setSafePoint(ctx, getDeferredServiceID(m.target), point.SourceTS, m.config.Retention),
		m.target.setSafePoint(ctx, getDeferredServiceID(m.source), point.TargetTS, m.config.Retention))
	var result Comparison
	if err == nil {
		if onCutOver != nil && !final.Deferred.HasFailed {
			onCutOver(point)
		}
		m.printProgress("cut-over: comparing all keys as of the cut-over; keep the way back open with 'follow' in the reverse direction")
		result, err = m.compareAndRecord(ctx, mvcc.Span{}, point)
	}
	switch {
	case errors.Is(err, ErrVersionsCollected):
		return cmp.Or(m.recordDeferredResult(ctx, mvcc.Span{}, point, false),
			fmt.Errorf("%w\n%w", ErrVersionsCollected, ErrDeferredComparisonFailed))
	case err != nil:
		return fmt.Errorf("the cut-over is complete, but its comparison is not; run this command again: %w", err)
	case result.DifferenceCount > 0:
		return fmt.Errorf("%w\n%v", ErrDeferredComparisonFailed, result)
	}
	m.printProgress("cut-over: the clusters were equal: %v", result)
	return nil
}

// recordDeferredResult stores the result of a comparison of span, if point is that of a deferred comparison.
func (m *Migration) recordDeferredResult(ctx context.Context, span mvcc.Span, point SyncPoint, isEqual bool) error {
	isComplete := false
	err := m.target.updateState(ctx, func(current *state) error {
		switch {
		case current.SourceID != m.source.id || current.Deferred == nil || current.SyncPoint != point || span.IsEmpty():
			return errStateUnchanged
		case !isEqual:
			current.Deferred, current.IsResumable = &deferredComparison{HasFailed: true}, !current.IsReversed
		default:
			current.Deferred.Passed = current.Deferred.Passed.add(span)
			if isComplete = len(current.Deferred.Passed.listGaps()) == 0; isComplete {
				current.Deferred = nil
			}
		}
		return nil
	})
	if err != nil || !isComplete {
		return err
	}
	return m.removeDeferredSafePoints(ctx)
}

// checkNoComparisonPending fails while the application runs on a cluster whose deferred comparison has no result.
func (m *Migration) checkNoComparisonPending(ctx context.Context) error {
	for c, other := range map[*cluster]*cluster{m.source: m.target, m.target: m.source} {
		current, err := c.readState(ctx)
		if err != nil {
			return err
		} else if current.SourceID != other.id || current.Deferred == nil || current.Deferred.HasFailed {
			continue
		}
		later, err := other.readState(ctx)
		if hasReturned := later.Generation > current.Generation && later.IsCutOver; !hasReturned {
			return cmp.Or(err, ErrComparisonPending)
		}
	}
	return nil
}

// checkRepairAllowed fails if this direction, whose state is stored, is the way back
// from a deferred comparison that has not passed. Only the target may then have some rows.
func (m *Migration) checkRepairAllowed(ctx context.Context, stored state) error {
	previous, err := m.source.readState(ctx)
	switch {
	case err != nil || previous.SourceID != m.target.id || previous.Deferred == nil || stored.IsCutOver && !stored.IsResumable && stored.Generation > previous.Generation:
		return err
	case previous.Deferred.HasFailed:
		return fmt.Errorf("a repair would discard the rows that only --to-pd has: %w", ErrDeferredComparisonFailed)
	}
	return ErrComparisonPending
}
