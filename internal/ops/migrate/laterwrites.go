package migrate

import (
	"cmp"
	"context"
	"errors"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/admin"
)

// findLaterWrite returns a key of c, which is the source or the target, that has
// changed since point, or nil.
func (m *Migration) findLaterWrite(ctx context.Context, c *cluster, point SyncPoint) (_ admin.Key, err error) {
	other, sinceTS, otherTS, checkedTS := m.source, point.TargetTS, point.SourceTS, &point.TargetTS
	if c == m.source {
		other, sinceTS, otherTS, checkedTS = m.target, point.SourceTS, point.TargetTS, &point.SourceTS
	}
	feed := startFeed(ctx, c, sinceTS, newChangeSet(m.config.ChangedKeyBytes))
	defer feed.stop()
	defer startPeriodicTask(ctx, progressInterval, func(context.Context) {
		m.printProgress("checking that --%s has no writes after the last sync point: %s", c.flagName, feed.describeRanges())
	})()
	// The second pass covers the duration of the first, which scans all keys.
	for range 2 {
		if *checkedTS, err = c.getTimestamp(ctx); err != nil {
			return nil, err
		}
		for resolvedTS := uint64(0); resolvedTS < *checkedTS; {
			if clock.Sleep(feed.ctx, pollInterval) != nil {
				return nil, context.Cause(feed.ctx)
			}
			resolvedTS = feed.getResolvedTS()
			// The feed also reports the secondary keys that an earlier commit left locked.
			if key := feed.changes.takeKeyChangedAfter(sinceTS); key != nil {
				return key, nil
			}
		}
	}
	if feed.isTiKV.Load() {
		if err := c.checkRetained(ctx, sinceTS); err != nil {
			return nil, err
		}
		// Both snapshots are of c, since the other cluster may have collected its versions at point.
		history := &Migration{source: c, target: c}
		if key, err := history.findDifference(ctx, []mvcc.Span{unreportedSpan}, SyncPoint{SourceTS: sinceTS, TargetTS: *checkedTS}); key != nil || err != nil {
			return key, err
		}
	}
	spans, laterSpans := feed.changes.takeChangedSpans(*checkedTS)
	if len(laterSpans) > 0 {
		return append(admin.Key{}, laterSpans[0].Start...), nil
	}
	if err := c.checkRetained(ctx, sinceTS); err != nil || len(spans) == 0 {
		return nil, err
	}
	// A range deletion removes old versions too, so only the other cluster shows what it removed.
	if err := other.checkRetained(ctx, otherTS); err != nil {
		return nil, err
	}
	return m.findDifference(ctx, spans, point)
}

// findDifference returns the first key in spans at which the snapshots of point differ, or nil.
func (m *Migration) findDifference(ctx context.Context, spans []mvcc.Span, point SyncPoint) (key admin.Key, _ error) {
	for _, span := range spans {
		if err := joinRows(ctx, m.source.newChecksumScanner(span, point.SourceTS), m.target.newChecksumScanner(span, point.TargetTS), func(sourceRow, targetRow *row) error {
			if areRowsEqual(sourceRow, targetRow) {
				return nil
			}
			key = append(admin.Key{}, cmp.Or(sourceRow, targetRow).key...)
			return ErrClustersDiffer
		}); errors.Is(err, ErrClustersDiffer) {
			return key, nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, nil
}
