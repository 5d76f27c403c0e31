package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/base/clock"
)

const (
	// quietPeriod is how long the source must have no commit before a cut-over.
	quietPeriod = time.Second
	// maxSyncPointAge is the age of its sync point above which a completed cut-over checks the source again.
	maxSyncPointAge = 5 * time.Second
)

var (
	// ErrSourceIsWritten means that a cut-over would lose commits.
	ErrSourceIsWritten = errors.New("--from-pd is still being written; stop all of its front ends")
	// ErrClustersDiffer means that the source has changes which its change feed did
	// not report, or that another client wrote to the target.
	ErrClustersDiffer = errors.New("--from-pd and --to-pd differ; run 'kvbridge migrate copy --repair', then 'follow'")
	// ErrNotFollowing means that no process advances the sync point.
	ErrNotFollowing = errors.New("'kvbridge migrate follow' is not running from --from-pd to --to-pd")

	errComparisonOutdated = errors.New("the compared snapshots are equal, but another command has reported a later difference or change; " +
		"that is expected if the front ends already run on --to-pd, and otherwise 'kvbridge migrate compare' shows the difference")
)

// CutOverOptions selects how CutOver verifies the target.
type CutOverOptions struct {
	// ReusesCompare accepts the stored results of Compare in place of a comparison
	// during the write pause, which then takes seconds at any data size. CutOver still
	// compares if a change may be unreported, as any on TiKV may be.
	ReusesCompare bool
	// DefersCompare accepts the stored results of Compare on any cluster, and compares the
	// cut-over's snapshots after the write pause. See journal/migration-at-scale.md.
	DefersCompare bool
	// OnCutOver, if set, is called when the front ends may start on the target.
	OnCutOver func(SyncPoint)
	// isReturnAfterFailure is the result of the method of that name, with DefersCompare.
	isReturnAfterFailure bool
}

func (o *CutOverOptions) usesStoredComparisons() bool {
	return o.ReusesCompare || o.DefersCompare
}

// CutOver waits until a running Follow has applied the last commit of a source
// that is no longer written, verifies that the clusters are equal, and ends Follow.
// The returned sync point is where the way back starts. Repeating a completed
// CutOver returns the same sync point, if the source has not changed since.
// With DefersCompare it returns only after the comparison, which a repetition starts again.
func (m *Migration) CutOver(ctx context.Context, options CutOverOptions) (_ SyncPoint, err error) {
	if options.DefersCompare {
		if point, isReversed, err := m.compareIfReversed(ctx); isReversed || err != nil {
			return point, err
		} else if options.isReturnAfterFailure, err = m.isReturnAfterFailure(ctx); err != nil {
			return SyncPoint{}, err
		}
	}
	final, err := m.endFollow(ctx, options)
	if err != nil && options.DefersCompare {
		// The reverse follow may have started during a repetition's check of the source.
		if point, isReversed, err := m.compareIfReversed(ctx); isReversed {
			return point, err
		}
	}
	if err != nil {
		return final.SyncPoint, err
	} else if options.DefersCompare && (final.Deferred != nil || options.isReturnAfterFailure) {
		m.printAssumptions(final)
	}
	if options.DefersCompare && final.Deferred != nil {
		return final.SyncPoint, m.compareAfterCutOver(ctx, final, options.OnCutOver)
	} else if options.OnCutOver != nil {
		options.OnCutOver(final.SyncPoint)
	}
	return final.SyncPoint, nil
}

// endFollow is the part of CutOver that runs in the write pause.
func (m *Migration) endFollow(ctx context.Context, options CutOverOptions) (state, error) {
	startTS, err := m.source.getTimestamp(ctx)
	if err != nil {
		return state{}, err
	}
	quietTS := startTS + oracle.ComposeTS(quietPeriod.Milliseconds(), 0)
	if err := m.target.updateState(ctx, func(current *state) error {
		if current.SourceID != m.source.id || current.IsCutOver {
			return errStateUnchanged
		}
		current.CutOverTS = max(current.CutOverTS, quietTS)
		return nil
	}); err != nil {
		return state{}, err
	}
	final, err := m.waitForSyncPoint(ctx, quietTS)
	if final.IsCutOver {
		m.source.lockGrace.MinStartTS.Store(quietTS)
		return final, m.recordVerification(ctx, final, m.verifyCompletedCutOver(ctx, final, options))
	} else if err != nil {
		return state{}, err
	}
	if final, err = m.commitCutOver(ctx, final, startTS, &options); err != nil {
		return state{}, err
	}
	if options.ReusesCompare {
		m.printProgress("cut-over: reused a compare of the source as it was %v ago", getElapsed(final.Compared.OldestSourceTS, startTS).Round(time.Second))
	}
	now, err := m.source.getTimestamp(ctx)
	if err == nil && getElapsed(final.SyncPoint.SourceTS, now) > maxSyncPointAge {
		err = m.recordVerification(ctx, final, m.checkSourceUnchanged(ctx, final.SyncPoint))
	}
	return final, err
}

// commitCutOver verifies the target and sets state.IsCutOver. The sync point of quiet follows the quiet period.
func (m *Migration) commitCutOver(ctx context.Context, quiet state, startTS uint64, options *CutOverOptions) (state, error) {
	if err := quiet.checkSourceQuiet(startTS); err != nil {
		return state{}, err
	}
	checkComparisons, err := m.prepareCutOver(ctx, quiet.SyncPoint, options, m.source, m.target)
	if err != nil {
		return state{}, err
	}
	if err := m.waitForTargetCheck(ctx, quiet); err != nil {
		return state{}, err
	}
	// LastChangeTS must cover the time that the preparation took.
	now, err := m.source.getTimestamp(ctx)
	if err != nil {
		return state{}, err
	}
	final, err := m.waitForSyncPoint(ctx, now)
	if err != nil {
		return state{}, err
	}
	err = m.target.updateState(ctx, func(current *state) error {
		if current.WriterID != final.WriterID {
			return ErrSuperseded
		}
		if err := cmp.Or(current.checkSourceQuiet(startTS), checkComparisons(current)); err != nil {
			return err
		}
		if current.IsCutOver = true; options.DefersCompare && !options.isReturnAfterFailure {
			current.Deferred = &deferredComparison{}
		}
		final = *current
		return nil
	})
	return final, err
}

// waitForTargetCheck returns once Follow, which has stored current, has checked all of the target's writes so far.
func (m *Migration) waitForTargetCheck(ctx context.Context, current state) error {
	now, err := m.target.getTimestamp(ctx)
	for reportTime := time.Now().Add(progressInterval); err == nil && current.TargetCheckedTS < now; {
		if current.TargetCheckedTS == 0 {
			return fmt.Errorf("%w, beside a 'follow' of this release", ErrNotCompared)
		} else if time.Since(reportTime) > progressInterval {
			reportTime = time.Now()
			m.printProgress("waiting for follow to check %.1f s of the target's writes", getElapsed(current.TargetCheckedTS, now).Seconds())
		}
		current, err = m.waitForSyncPoint(ctx, current.SyncPoint.SourceTS+1)
	}
	return err
}

// prepareCutOver compares the clusters at point unless options uses stored comparisons, and raises the target's
// timestamps. It clears ReusesCompare if a change since the stored comparisons may be unreported.
// checkComparisons returns nil if a state's comparisons allow the cut-over.
func (m *Migration) prepareCutOver(
	ctx context.Context, point SyncPoint, options *CutOverOptions, quietClusters ...*cluster,
) (checkComparisons func(*state) error, _ error) {
	schemaVersion, err := m.source.readSchemaVersion(ctx, point.SourceTS)
	if err != nil {
		return nil, err
	}
	checkComparisons = func(current *state) error {
		if err := current.Compared.checkCoverage(schemaVersion); options.isReturnAfterFailure {
			return nil
		} else if options.usesStoredComparisons() {
			return err
		} else if err != nil {
			return errComparisonOutdated
		}
		return nil
	}
	if options.ReusesCompare {
		if options.ReusesCompare, err = m.canReuseComparisons(ctx, checkComparisons); err != nil {
			return nil, err
		}
	}
	if !options.usesStoredComparisons() {
		if err := m.checkClustersEqual(ctx, point, quietClusters); err != nil {
			return nil, err
		}
	}
	return checkComparisons, m.raiseTargetTimestamps(ctx)
}

// checkClustersEqual is checkSnapshotsEqual. That can take hours, so it also
// fails if a TiKV among quietClusters has an unreported change meanwhile.
func (m *Migration) checkClustersEqual(ctx context.Context, point SyncPoint, quietClusters []*cluster) error {
	before, err := readStoreCounters(ctx, quietClusters)
	if err != nil {
		return err
	}
	versions, err := m.readRegionVersions(ctx, quietClusters)
	if len(versions) > 0 {
		// The snapshots must contain every write that versions counts.
		point, err = m.advanceSnapshots(ctx, point, quietClusters)
	}
	if err != nil {
		return err
	}
	m.printProgress("cut-over: comparing all keys while the writes are paused; for a short pause, interrupt this and use --defer-compare")
	if err := m.checkSnapshotsEqual(ctx, point); err != nil {
		return err
	}
	if err := m.compareChangedRegions(ctx, point, quietClusters, versions); err != nil {
		return err
	}
	after, err := readStoreCounters(ctx, quietClusters)
	return cmp.Or(err, before.checkUnchanged(after))
}

// canReuseComparisons reports whether only processes that report every change have served since the stored comparisons.
func (m *Migration) canReuseComparisons(ctx context.Context, checkComparisons func(*state) error) (bool, error) {
	const messagePrefix = "cut-over: --reuse-compare cannot exclude an unreported change: "
	processes, err := m.readProcesses(ctx, func(*cluster, []*metapb.Store) bool { return true })
	if err != nil {
		return false, err
	} else if processes == "" {
		m.printProgress(messagePrefix + "a cluster is TiKV")
		return false, nil
	}
	current, err := m.target.readState(ctx)
	if err == nil {
		err = checkComparisons(&current)
	}
	if err != nil {
		return false, err
	} else if processes != current.Compared.VerifiedProcesses {
		m.printProgress(messagePrefix + "an adapter did not answer 'kvbridge migrate compare' or has started since")
		return false, nil
	}
	return true, nil
}

// verifyCompletedCutOver returns nil if the source still has the content that the target had at its cut-over.
func (m *Migration) verifyCompletedCutOver(ctx context.Context, final state, options CutOverOptions) error {
	if err := m.checkSourceUnchanged(ctx, final.SyncPoint); err != nil || options.DefersCompare && (final.Deferred != nil || options.isReturnAfterFailure) {
		return err
	}
	// Nothing is left to defer, so a repetition is verified as without that option.
	options.DefersCompare = false
	checkedTS, err := m.source.getTimestamp(ctx)
	if err != nil {
		return err
	}
	checkComparisons, err := m.prepareCutOver(ctx, SyncPoint{SourceTS: checkedTS, TargetTS: final.SyncPoint.TargetTS}, &options, m.source)
	if err != nil {
		return err
	}
	current, err := m.target.readState(ctx)
	if err != nil {
		return err
	}
	if err := checkComparisons(&current); err != nil || options.ReusesCompare {
		return err
	}
	// The comparison may have taken hours.
	return m.checkSourceUnchanged(ctx, final.SyncPoint)
}

// checkSourceUnchanged fails if the source has changed since the cut-over at point.
func (m *Migration) checkSourceUnchanged(ctx context.Context, point SyncPoint) error {
	key, err := m.findLaterWrite(ctx, m.source, point)
	if key != nil {
		return fmt.Errorf("%w: key %s has changed since the cut-over; unless --to-pd was written too, 'kvbridge migrate follow' now resumes the migration",
			ErrSourceIsWritten, key.Describe())
	}
	return err
}

// recordVerification stores whether result, the outcome of a check of the completed
// cut-over final, lets this direction resume. It returns result.
func (m *Migration) recordVerification(ctx context.Context, final state, result error) error {
	isOutdated := errors.Is(result, ErrSourceIsWritten) || errors.Is(result, ErrClustersDiffer) || errors.Is(result, ErrVersionsCollected)
	if result != nil && !isOutdated {
		return result
	}
	return cmp.Or(m.target.updateState(ctx, func(current *state) error {
		if current.WriterID != final.WriterID || current.IsReversed {
			return ErrSuperseded
		}
		current.IsResumable = isOutdated
		return nil
	}), result)
}

func (s *state) checkSourceQuiet(startTS uint64) error {
	if s.LastChangeTS > startTS {
		return fmt.Errorf("%w: it has a change %v after this command started", ErrSourceIsWritten, getElapsed(startTS, s.LastChangeTS))
	}
	return nil
}

// waitForSyncPoint returns the state once a running Follow has reached sourceTS.
// It also returns the state with ErrNotFollowing, unless the direction has changed.
func (m *Migration) waitForSyncPoint(ctx context.Context, sourceTS uint64) (state, error) {
	var heartbeat heartbeatMonitor
	for reportTime := time.Now().Add(quietPeriod); ; {
		switch current, opposite, err := m.readStates(ctx); {
		case err != nil:
			return state{}, err
		case opposite != nil:
			return state{}, ErrNotFollowing
		case current.IsCutOver || heartbeat.hasStopped(current.HeartbeatTS, time.Now()):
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

// heartbeatMonitor measures how long state.HeartbeatTS has been seen unchanged. The age of
// the heartbeat would include an outage of the target, during which follow cannot store one.
type heartbeatMonitor struct {
	heartbeatTS       uint64
	readTime          time.Time
	unchangedDuration time.Duration
}

func (h *heartbeatMonitor) hasStopped(heartbeatTS uint64, readTime time.Time) bool {
	if h.unchangedDuration += min(readTime.Sub(h.readTime), heartbeatInterval); heartbeatTS != h.heartbeatTS {
		h.unchangedDuration = 0
	}
	h.heartbeatTS, h.readTime = heartbeatTS, readTime
	return heartbeatTS == 0 || h.unchangedDuration > heartbeatTimeout
}
