package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// quietPeriod is how long the source must have no commit before a cut-over.
const quietPeriod = time.Second

var (
	// ErrSourceIsWritten means that a cut-over would lose commits.
	ErrSourceIsWritten = errors.New("--from-pd is still being written; stop all of its front ends")
	// ErrClustersDiffer means that the source has changes which its change feed did
	// not report, or that another client wrote to the target.
	ErrClustersDiffer = errors.New("--from-pd and --to-pd differ; run 'kvbridge migrate copy --repair', then 'follow'")
	// ErrNotFollowing means that no process advances the sync point.
	ErrNotFollowing = errors.New("'kvbridge migrate follow' is not running from --from-pd to --to-pd")
)

// CutOverOptions selects how CutOver verifies the target.
type CutOverOptions struct {
	// ReusesCompare accepts the stored results of Compare in place of a comparison
	// during the write pause, which then takes seconds at any data size. It is off
	// because it cannot detect an import or a range deletion that followed those
	// results without a schema change. Set it when the data is too large for the pause
	// and imports were stopped before Compare. See journal/migration.md.
	ReusesCompare bool
}

// CutOver waits until a running Follow has applied the last commit of a source
// that is no longer written, verifies that the clusters are equal, and ends Follow.
// The returned sync point is where the way back starts. Repeating a completed
// CutOver returns the same sync point.
func (m *Migration) CutOver(ctx context.Context, options CutOverOptions) (SyncPoint, error) {
	startTS, err := m.source.getTimestamp(ctx)
	if err != nil {
		return SyncPoint{}, err
	}
	final, err := m.waitForSyncPoint(ctx, startTS+oracle.ComposeTS(quietPeriod.Milliseconds(), 0))
	if final.IsCutOver {
		return final.SyncPoint, nil
	} else if err != nil {
		return SyncPoint{}, err
	}
	if err := final.checkSourceQuiet(startTS); err != nil {
		return SyncPoint{}, err
	}
	if !options.ReusesCompare {
		if final, err = m.compareLastSyncPoint(ctx, final.SyncPoint); err != nil {
			return SyncPoint{}, err
		}
	}
	schemaVersion, err := m.source.readSchemaVersion(ctx, final.SyncPoint.SourceTS)
	if err != nil {
		return SyncPoint{}, err
	}
	if err := m.raiseTargetTimestamps(ctx); err != nil {
		return SyncPoint{}, err
	}
	err = m.target.updateState(ctx, func(current *state) error {
		if current.WriterID != final.WriterID {
			return ErrSuperseded
		}
		if err := cmp.Or(current.checkSourceQuiet(startTS), current.Compared.checkCoverage(schemaVersion)); err != nil {
			return err
		}
		current.IsCutOver, final = true, *current
		return nil
	})
	if err == nil && options.ReusesCompare {
		m.printProgress("cut-over: reused a compare of the source as it was %v ago", getElapsed(final.Compared.OldestSourceTS, startTS).Round(time.Second))
	}
	return final.SyncPoint, err
}

func (s *state) checkSourceQuiet(startTS uint64) error {
	if s.LastChangeTS > startTS {
		return fmt.Errorf("%w: it has a commit %v after this command started", ErrSourceIsWritten, getElapsed(startTS, s.LastChangeTS))
	}
	return nil
}

// compareLastSyncPoint fails unless the clusters are equal at point. It returns a
// state whose LastChangeTS covers the time that the comparison took.
func (m *Migration) compareLastSyncPoint(ctx context.Context, point SyncPoint) (state, error) {
	m.printProgress("cut-over: comparing all keys; --reuse-compare accepts an earlier 'kvbridge migrate compare' instead")
	result, err := m.compareAndRecord(ctx, mvcc.Span{}, point)
	if err != nil {
		return state{}, err
	} else if result.DifferenceCount > 0 {
		return state{}, fmt.Errorf("%w\n%v", ErrClustersDiffer, result)
	}
	now, err := m.source.getTimestamp(ctx)
	if err != nil {
		return state{}, err
	}
	return m.waitForSyncPoint(ctx, now)
}

// waitForSyncPoint returns the state once a running Follow has reached sourceTS.
// It also returns the state with ErrNotFollowing, unless the direction has changed.
func (m *Migration) waitForSyncPoint(ctx context.Context, sourceTS uint64) (state, error) {
	for reportTime := time.Now().Add(quietPeriod); ; {
		current, opposite, err := m.readStates(ctx)
		if err != nil {
			return state{}, err
		}
		switch now, err := m.target.getTimestamp(ctx); {
		case err != nil:
			return state{}, err
		case opposite != nil:
			return state{}, ErrNotFollowing
		case current.IsCutOver || getElapsed(current.HeartbeatTS, now) > heartbeatTimeout:
			return current, ErrNotFollowing
		case current.SyncPoint.SourceTS >= sourceTS:
			return current, nil
		case time.Since(reportTime) > progressInterval:
			reportTime = time.Now()
			m.printProgress("waiting for follow to apply %.1f s of commits", getElapsed(current.SyncPoint.SourceTS, sourceTS).Seconds())
		}
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return state{}, err
		}
	}
}
