package migrate

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/base/clock"
)

// quietPeriod is how long the source must have no commit before a cut-over.
const quietPeriod = time.Second

var (
	// ErrSourceIsWritten means that a cut-over would lose commits.
	ErrSourceIsWritten = errors.New("--from-pd is still being written; stop all of its front ends")
	// ErrNotFollowing means that no process advances the sync point.
	ErrNotFollowing = errors.New("'kvbridge migrate follow' is not running from --from-pd to --to-pd")
)

// CutOver waits until a running Follow has applied the last commit of a source
// that is no longer written, and ends it. The returned sync point is where the way
// back starts. Repeating a completed CutOver returns the same sync point.
func (m *Migration) CutOver(ctx context.Context) (SyncPoint, error) {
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
	if err := m.raiseTargetTimestamps(ctx); err != nil {
		return SyncPoint{}, err
	}
	err = m.target.updateState(ctx, func(current *state) error {
		if current.WriterID != final.WriterID {
			return ErrSuperseded
		}
		if current.LastChangeTS > startTS {
			return fmt.Errorf("%w: it has a commit %v after this command started", ErrSourceIsWritten, getElapsed(startTS, current.LastChangeTS))
		}
		current.IsCutOver, final = true, *current
		return nil
	})
	return final.SyncPoint, err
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
