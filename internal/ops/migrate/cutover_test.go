package migrate

import (
	"context"
	"math"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

func startFollowedCopy(t *testing.T) (m *Migration, source, target *testSide) {
	source, target = startSide(t), startSide(t)
	source.loadRows(400, 8)
	m = openMigration(source, target)
	requireCopy(t, m, false)
	startFollow(t, m)
	return m, source, target
}

// deleteRangeUnreported removes 30 rows in a way that follow does not apply.
func (s *testSide) deleteRangeUnreported() {
	_, err := s.client.DeleteRange(s.t.Context(), []byte(formatKey(90)), []byte(formatKey(120)), 1)
	require.NoError(s.t, err)
}

func TestCutOverRefusesChangesThatFollowMissed(t *testing.T) {
	t.Parallel()
	m, source, target := startFollowedCopy(t)
	require.Zero(t, requireComparison(t, m, CompareOptions{}).DifferenceCount)
	source.deleteRangeUnreported()
	_, err := m.CutOver(t.Context(), CutOverOptions{})
	require.ErrorIs(t, err, ErrClustersDiffer)
	require.ErrorContains(t, err, "differing_keys=30")
	_, err = m.CutOver(t.Context(), CutOverOptions{ReusesCompare: true})
	require.ErrorIs(t, err, ErrNotCompared, "the difference cancels the earlier comparison")

	requireCopy(t, m, true)
	startFollow(t, m)
	_, err = m.CutOver(t.Context(), CutOverOptions{})
	require.NoError(t, err)
	require.Equal(t, source.readAll(), target.readAll())
}

func TestCutOverReusesOnlyAComparisonOfAllKeysAndTheSameSchema(t *testing.T) {
	t.Parallel()
	m, source, target := startFollowedCopy(t)
	requireRefusal := func(expected string) {
		t.Helper()
		_, err := m.CutOver(t.Context(), CutOverOptions{ReusesCompare: true})
		require.ErrorIs(t, err, ErrNotCompared)
		require.ErrorContains(t, err, expected)
	}
	lowerPart, upperPart := mvcc.Span{End: []byte(formatKey(200))}, mvcc.Span{Start: []byte(formatKey(150))}
	requireRefusal("none has passed")
	requireComparison(t, m, CompareOptions{Span: lowerPart})
	requireRefusal("none covers [" + formatKey(200))
	requireComparison(t, m, CompareOptions{Span: upperPart})

	source.writeValues(map[string]string{"mSchemaVe\xffrsionKey\xff\x00\x00\x00\x00\x00\x00\x00\x00\xf7\x00\x00\x00\x00\x00\x00\x00s": "57"})
	requireRefusal(`is now "57"`)
	requireComparison(t, m, CompareOptions{Span: upperPart})
	requireRefusal("none covers")
	requireComparison(t, m, CompareOptions{Span: lowerPart})

	// Neither ordinary commits nor a restart of follow cancel the comparison.
	source.writeValues(map[string]string{"key": "value"})
	startFollow(t, m)
	_, err := m.CutOver(t.Context(), CutOverOptions{ReusesCompare: true})
	require.NoError(t, err)
	require.Equal(t, source.readAll(), target.readAll())
}

func requireCutOverError(t *testing.T, m *Migration, reusesCompare bool, expected error) {
	t.Helper()
	_, err := m.CutOver(t.Context(), CutOverOptions{ReusesCompare: reusesCompare})
	require.ErrorIs(t, err, expected)
}

func TestRepeatedCutOverRefusesAWrittenSource(t *testing.T) {
	t.Parallel()
	m, source, target := startFollowedCopy(t)
	requireCutOver(t, m)
	requireCutOverError(t, m, true, nil)
	source.writeValues(map[string]string{"postponed": "value"})
	require.ErrorIs(t, m.Follow(t.Context()), ErrCutOver, "a restarted follow must not undo the cut-over")
	requireCutOverError(t, m, false, ErrSourceIsWritten)
	requireCutOverError(t, m, true, ErrSourceIsWritten)
	requireCutOver(t, m)
	require.Equal(t, source.readAll(), target.readAll())

	source.deleteRangeUnreported()
	requireCutOverError(t, m, true, ErrSourceIsWritten)
	target.writeValues(map[string]string{"production": "value"})
	require.ErrorIs(t, m.Follow(t.Context()), ErrCutOver)
	_ = requireCopyError(t, m, true, ErrCutOver)
}

func TestPassedComparisonDoesNotOutrankALaterDifferenceOrRepair(t *testing.T) {
	t.Parallel()
	m, source, target := startFollowedCopy(t)
	early := requireComparison(t, m, CompareOptions{})
	stopFollow, wait := startFollow(t, m)
	stopFollow()
	require.ErrorIs(t, wait(), context.Canceled)
	target.writeValues(map[string]string{formatKey(7): "foreign"})
	require.EqualValues(t, 1, requireComparison(t, m, CompareOptions{}).DifferenceCount)
	require.Zero(t, requireComparison(t, m, CompareOptions{UsesLastSyncPoint: true}).DifferenceCount)
	for range 2 {
		// A slow comparison of an early snapshot ends now.
		require.NoError(t, m.recordComparison(t.Context(), mvcc.Span{}, early, ""))
		startFollow(t, m)
		requireCutOverError(t, m, true, ErrNotCompared)
		requireCopy(t, m, true)
	}
	requireComparison(t, m, CompareOptions{UsesLastSyncPoint: true})
	startFollow(t, m)
	requireCutOverError(t, m, true, nil)
	require.Equal(t, source.readAll(), target.readAll())
}

func TestRangeDeletionCancelsAComparison(t *testing.T) {
	t.Parallel()
	m, source, target := startFollowedCopy(t)
	requireComparison(t, m, CompareOptions{})
	source.deleteRangeUnreported()
	requireCutOverError(t, m, true, ErrNotCompared)

	// This deletion has no subscriber, and its adapter fails.
	requireCopy(t, m, true)
	requireComparison(t, m, CompareOptions{})
	source.destroyRow(210)
	source.KillAdapter(source.FindOwner([]byte(formatKey(210))))
	startFollow(t, m)
	requireCutOverError(t, m, true, ErrNotCompared)

	// This deletion removes no row.
	requireCopy(t, m, true)
	startFollow(t, m)
	requireComparison(t, m, CompareOptions{})
	source.deleteRangeUnreported()
	requireCutOverError(t, m, true, nil)
	require.Equal(t, source.readAll(), target.readAll())
}

func TestWriteToTheTargetCancelsAComparison(t *testing.T) {
	t.Parallel()
	m, source, target := startFollowedCopy(t)
	for _, writeTarget := range []func(){
		func() { target.writeValues(map[string]string{formatKey(7): "foreign"}) },
		target.deleteRangeUnreported,
		func() {
			// No follow runs during this write, and a copy moves the sync point past it.
			stopFollow, wait := startFollow(t, m)
			stopFollow()
			require.ErrorIs(t, wait(), context.Canceled)
			target.writeValues(map[string]string{formatKey(7): ""})
			requireCopy(t, m, false)
			startFollow(t, m)
		},
	} {
		requireComparison(t, m, CompareOptions{})
		writeTarget()
		requireCutOverError(t, m, true, ErrNotCompared)
		requireCopy(t, m, true)
		startFollow(t, m)
	}
	requireComparison(t, m, CompareOptions{})
	stopWrites := source.startWrites(4)
	for range 2 {
		requireEqualSyncPoints(t, m, source, target)
		startFollow(t, m)
	}
	stopWrites()
	requireCutOverError(t, m, true, nil)
	require.Equal(t, source.readAll(), target.readAll())
}

func TestTargetCheckCoversMoreKeysThanItsMemoryHolds(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	m := openMigration(source, target, func(config *Config) { config.ChangedKeyBytes = 100 * changeOverheadBytes })
	requireCopy(t, m, false)
	source.loadRows(400, 8)
	requireCopy(t, m, false)
	startFollow(t, m)
	requireComparison(t, m, CompareOptions{})
	requireCutOverError(t, m, true, nil)
}

func TestCutOverFindsARangeDeletionByAnUnverifiedAdapter(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		source, target := startSide(t), startSide(t)
		startTime, idleIndex := time.Now(), 1-source.FindOwner(nil)
		source.writeValues(map[string]string{formatKey(100): "value"})
		m := openMigration(source, target)
		requireCopy(t, m, false)
		comparer := openMigration(source, target)
		if !isRestarted {
			closed, err := comparer.source.getConnection(source.Adapter(idleIndex).Address())
			require.NoError(t, err)
			require.NoError(t, closed.Close())
		}
		requireComparison(t, comparer, CompareOptions{})
		source.deleteRangeUnreported()
		require.NoError(t, topology.DeleteRangeChanges(t.Context(), source.DB, math.MaxUint64))
		if isRestarted {
			time.Sleep(time.Until(startTime.Add(time.Second))) // Start times are whole seconds.
			source.StopAdapter(idleIndex)
			source.RestartAdapter(idleIndex)
		}
		startFollow(t, m)
		requireCutOverError(t, m, true, ErrClustersDiffer)
	}
}

func TestComparisonBesideAnAdapterThatReportsNoRangeDeletionsIsNotReused(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	oldAdapter := grpc.NewServer()
	go oldAdapter.Serve(listener) //nolint:errcheck // It returns at Stop.
	defer oldAdapter.Stop()
	for index := range 2 {
		sides := []*testSide{startSide(t), startSide(t)}
		sides[0].writeValues(map[string]string{formatKey(100): "value"})
		m := openMigration(sides[0], sides[1])
		requireCopy(t, m, false)
		// The replaced adapter owns no region, so the comparison reads nothing from it.
		beforeUpgrade := openMigration(sides[0], sides[1])
		c := []*cluster{beforeUpgrade.source, beforeUpgrade.target}[index]
		c.connections[sides[index].Adapter(1-sides[index].FindOwner(nil)).Address()], err = c.security.DialGRPC(listener.Addr().String())
		require.NoError(t, err)
		requireComparison(t, beforeUpgrade, CompareOptions{})
		sides[0].deleteRangeUnreported()
		require.NoError(t, topology.DeleteRangeChanges(t.Context(), sides[0].DB, math.MaxUint64))
		startFollow(t, m)
		requireCutOverError(t, m, true, ErrClustersDiffer)
	}
}

func TestRepeatedCutOverReportsALaterDifference(t *testing.T) {
	t.Parallel()
	m, _, target := startFollowedCopy(t)
	requireCutOver(t, m)
	target.writeValues(map[string]string{"production": "value"})
	require.EqualValues(t, 1, requireComparison(t, m, CompareOptions{}).DifferenceCount)
	requireCutOverError(t, m, false, errComparisonOutdated)
}

// The lock holds the target's feed back, so follow cannot know yet whether another client has written.
func TestCutOverWaitsForTheCheckOfTheTarget(t *testing.T) {
	t.Parallel()
	m, _, target := startFollowedCopy(t)
	startTS := target.prewriteLiveKey("unrelated")
	_, wait := startTask(t, func(ctx context.Context) error {
		_, err := m.CutOver(ctx, CutOverOptions{})
		return err
	})
	compared := waitForState(t, m, func(current state) bool { return len(current.Compared.Spans) > 0 })
	later := waitForState(t, m, func(current state) bool {
		return current.IsCutOver || getElapsed(compared.SyncPoint.SourceTS, current.SyncPoint.SourceTS) > 2*time.Second
	})
	require.False(t, later.IsCutOver)
	target.rollBackKey("unrelated", startTS)
	require.NoError(t, wait())
}
