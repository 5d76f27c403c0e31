package migrate

import (
	"context"
	"math"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// interruptDeferredCutOver ends the command as soon as the front ends may start.
func interruptDeferredCutOver(t *testing.T, m *Migration) SyncPoint {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	point, err := m.CutOver(ctx, CutOverOptions{DefersCompare: true, OnCutOver: func(SyncPoint) { cancel() }})
	require.ErrorIs(t, err, context.Canceled)
	return point
}

func (s *testSide) getMinimumSafePoint() uint64 {
	minimum, err := s.client.GetPDClient().UpdateServiceGCSafePoint(s.t.Context(), "gc_worker", math.MaxInt64, s.getTimestamp())
	require.NoError(s.t, err)
	return minimum
}

func TestDeferredComparisonOutlivesItsProcessAndTheReverseFollow(t *testing.T) {
	t.Parallel()
	m, source, target := startFollowedCopy(t)
	_, err := m.CutOver(t.Context(), CutOverOptions{DefersCompare: true})
	require.ErrorIs(t, err, ErrNotCompared)
	requireComparison(t, m, CompareOptions{})
	source.writeValues(map[string]string{"last": "value"})
	point := interruptDeferredCutOver(t, m)
	require.Equal(t, source.readAll(), target.readAll())

	target.writeValues(map[string]string{formatKey(1): "production"})
	backward := openMigration(target, source)
	_ = requireCopyError(t, backward, true, ErrComparisonPending)
	requireCopy(t, backward, false)
	require.ErrorIs(t, m.Release(t.Context()), ErrComparisonPending)
	require.ErrorIs(t, backward.Release(t.Context()), ErrComparisonPending)
	require.Equal(t, point, SyncPoint{source.getMinimumSafePoint(), target.getMinimumSafePoint()})

	// Neither a comparison of other snapshots nor one of some keys counts.
	require.Zero(t, requireComparison(t, m, CompareOptions{}).DifferenceCount)
	requireComparison(t, m, CompareOptions{UsesLastSyncPoint: true, Span: mvcc.Span{End: []byte(formatKey(200))}})
	require.ErrorIs(t, m.Release(t.Context()), ErrComparisonPending)
	repeated, err := m.CutOver(t.Context(), CutOverOptions{DefersCompare: true, OnCutOver: func(SyncPoint) { t.Error("the direction has changed") }})
	require.NoError(t, err)
	require.Equal(t, point, repeated)
	require.Greater(t, target.getMinimumSafePoint(), point.TargetTS)
	require.NoError(t, m.Release(t.Context()))
}

func TestFailedDeferredComparisonKeepsTheWayBack(t *testing.T) {
	forEachTarget(t, func(t *testing.T, _ func(...func(*Config)) *Migration, target, source *testSide) {
		source.loadRows(400, 8)
		m, backward := openMigration(source, target), openMigration(target, source)
		requireCopy(t, m, false)
		startFollow(t, m)
		requireComparison(t, m, CompareOptions{})
		interruptDeferredCutOver(t, m)
		// This changes the cut-over's snapshot, as if follow had missed an ingest.
		target.deleteRangeUnreported()
		target.writeValues(map[string]string{"production": "value"})
		expected := source.readAll()
		expected["production"] = "value"
		startFollow(t, backward)
		_, err := m.CutOver(t.Context(), CutOverOptions{DefersCompare: true})
		require.ErrorIs(t, err, ErrDeferredComparisonFailed)
		require.ErrorContains(t, err, "differing_keys=30")

		_ = requireCopyError(t, backward, true, ErrDeferredComparisonFailed)
		_, err = backward.CutOver(t.Context(), CutOverOptions{DefersCompare: true})
		require.NoError(t, err)
		require.Equal(t, expected, source.readAll())
		// A repetition that compares finds the known difference.
		_, err = backward.CutOver(t.Context(), CutOverOptions{})
		require.ErrorIs(t, err, ErrClustersDiffer)
		_ = requireCopyError(t, backward, true, ErrDeferredComparisonFailed)
		require.EqualValues(t, 30, requireCopy(t, m, true).KeyCount)
		require.Equal(t, expected, target.readAll())
	})
}

func TestFailedDeferredComparisonOfAnUnwrittenTargetAllowsARepair(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	source.loadRows(400, 8)
	m := openMigration(source, target)
	requireCopy(t, m, false)
	early := requireComparison(t, m, CompareOptions{})
	source.deleteRangeUnreported()
	startFollow(t, m)
	// TiKV would not have reported the deletion.
	early.Timestamps = waitForState(t, m, func(current state) bool { return len(current.Compared.Spans) == 0 }).SyncPoint
	require.NoError(t, m.recordComparison(t.Context(), mvcc.Span{}, early, ""))
	callCount := 0
	options := CutOverOptions{DefersCompare: true, OnCutOver: func(SyncPoint) { callCount++ }}
	for range 2 {
		_, err := m.CutOver(t.Context(), options)
		require.ErrorIs(t, err, ErrDeferredComparisonFailed)
		require.Equal(t, 1, callCount)
	}
	require.EqualValues(t, 30, requireCopy(t, m, true).KeyCount)
	startFollow(t, m)
	requireComparison(t, m, CompareOptions{})
	_, err := m.CutOver(t.Context(), options)
	require.NoError(t, err)
	require.NoError(t, m.Release(t.Context()))
}

// progressHook is a Config.Progress that calls itself for each line.
type progressHook func()

func (h progressHook) Write(line []byte) (int, error) {
	h()
	return len(line), nil
}

func TestRepeatedDeferredCutOverComparesIfTheReverseFollowStartsMeanwhile(t *testing.T) {
	t.Parallel()
	m, source, target := startFollowedCopy(t)
	requireComparison(t, m, CompareOptions{})
	interruptDeferredCutOver(t, m)
	// This lock delays the check of the source until after its first progress line.
	source.prewriteKey("abandoned", "abandoned", source.getTimestamp())
	startReversal := sync.OnceFunc(func() {
		assert.NoError(t, m.target.updateState(t.Context(), func(current *state) error {
			current.IsReversed = true
			return nil
		}))
	})
	repeated := openMigration(source, target, func(config *Config) { config.Progress = progressHook(startReversal) })
	_, err := repeated.CutOver(t.Context(), CutOverOptions{DefersCompare: true, OnCutOver: func(SyncPoint) { t.Error("the direction has changed") }})
	require.NoError(t, err)
	require.NoError(t, m.Release(t.Context()))
}
