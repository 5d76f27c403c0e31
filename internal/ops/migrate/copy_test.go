package migrate

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

func TestCopyResumesItsSnapshotUnderASafePoint(t *testing.T) {
	t.Parallel()
	const rowCount = 2000
	source, target := startSide(t), startSide(t)
	source.loadRows(rowCount, 8<<10)
	source.writeValues(map[string]string{"\x00": "first", "\xff\xff\xff": strings.Repeat("large", BatchBytes)})
	expected := source.readAll()
	slow := openMigration(source, target, func(config *Config) {
		config.Concurrency, config.BytesPerSecond, config.FileBytes = 1, BatchBytes, BatchBytes
	})
	cancel, wait := startTask(t, func(ctx context.Context) error { _, err := slow.Copy(ctx, false); return err })
	partial := waitForState(t, slow, func(current state) bool { return len(current.Copied) > 0 })
	cancel()
	require.ErrorIs(t, wait(), context.Canceled)

	source.writeValues(map[string]string{formatKey(0): "later", formatKey(rowCount - 1): ""})
	require.Equal(t, partial.SyncPoint.SourceTS, source.getMinimumSafePoint())
	m := openMigration(source, target)
	require.ErrorIs(t, m.Follow(t.Context()), ErrNotCopied)
	require.Less(t, requireCopy(t, m, false).KeyCount, int64(rowCount))
	require.Equal(t, expected, target.readAll())

	require.EqualValues(t, 2, requireCopy(t, m, false).KeyCount)
	require.Equal(t, source.readAll(), target.readAll())
	releaseTS := source.getTimestamp()
	require.NoError(t, m.Release(t.Context()))
	require.Greater(t, source.getMinimumSafePoint(), releaseTS)
}

func TestCopyProtectsDataThatItDidNotWrite(t *testing.T) {
	t.Parallel()
	source, target, other := startSide(t), startSide(t), startSide(t)
	source.loadRows(8, 8)
	other.writeValues(map[string]string{"foreign": "value"})
	for _, isRepair := range []bool{false, true} {
		require.ErrorContains(t, requireCopyError(t, openMigration(source, other), isRepair, ErrOtherData), "foreign")
	}
	_, err := Open(t.Context(), Config{SourceAddresses: source.PlacementAddresses(), TargetAddresses: source.PlacementAddresses()})
	require.ErrorContains(t, err, "both serve cluster")

	forward, exchanged := openMigration(source, target), openMigration(target, source)
	requireCopy(t, forward, false)
	_ = requireCopyError(t, openMigration(other, target), true, ErrOtherData)
	source.writeValues(map[string]string{"live": "value"})
	target.writeValues(map[string]string{"stray": "value"})
	expectedSource, expectedTarget := source.readAll(), target.readAll()
	require.ErrorContains(t, requireCopyError(t, exchanged, false, ErrOtherData), "key live")
	_ = requireCopyError(t, exchanged, true, ErrOtherData)
	require.ErrorContains(t, requireCopyError(t, forward, false, ErrOtherData), "key stray")
	require.ErrorIs(t, forward.Follow(t.Context()), ErrOtherData)
	require.Equal(t, expectedSource, source.readAll())
	require.Equal(t, expectedTarget, target.readAll())
}

func TestCompareFindsAndRepairFixesEachKindOfDifference(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	source.loadRows(400, 8)
	m := openMigration(source, target)
	requireCopy(t, m, false)
	for _, test := range []struct {
		inject             func()
		firstKey           string
		differenceCount    int64
		expectedDifference string
	}{
		{func() { target.writeValues(map[string]string{formatKey(399): ""}) }, formatKey(399), 1, "is missing"},
		{func() { target.writeValues(map[string]string{"\xff": "extra"}) }, `\xff`, 1, "exists only"},
		// Exchanged values keep the count, the size and the coprocessor's checksum.
		{func() {
			target.writeValues(map[string]string{formatKey(11): "12vvvvvvvv", formatKey(12): "11vvvvvvvv"})
		}, formatKey(11), 2, "has another value"},
		{func() {
			_, err := source.client.DeleteRange(t.Context(), []byte(formatKey(90)), []byte(formatKey(120)), 1)
			require.NoError(t, err)
			require.Zero(t, requireCopy(t, m, false).KeyCount, "a range deletion bypasses the change feed")
		}, formatKey(90), 30, "exists only"},
	} {
		test.inject()
		result := requireComparison(t, m, CompareOptions{})
		require.Equal(t, test.differenceCount, result.DifferenceCount)
		require.NotEqual(t, result.Source.Checksum, result.Target.Checksum)
		require.Contains(t, result.String(), test.expectedDifference+" on the target: "+test.firstKey+"\n")
		require.Zero(t, requireComparison(t, m, CompareOptions{Span: mvcc.Span{End: []byte(formatKey(11))}}).DifferenceCount)

		require.Equal(t, test.differenceCount, requireCopy(t, m, true).KeyCount)
		require.Equal(t, source.readAll(), target.readAll())
		result = requireComparison(t, m, CompareOptions{})
		require.Zero(t, result.DifferenceCount)
		require.Equal(t, result.Source, result.Target)
		require.Len(t, source.readAll(), int(result.Source.KeyCount))
	}
}

func TestCollectedVersionsAreReportedAndRepaired(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	source.loadRows(8, 8)
	m := openMigration(source, target)
	requireCopy(t, m, false)
	source.writeValues(map[string]string{formatKey(1): ""})
	_, err := source.client.GC(t.Context(), source.getTimestamp())
	require.NoError(t, err)
	require.ErrorIs(t, m.Follow(t.Context()), ErrVersionsCollected)
	_, err = m.Compare(t.Context(), CompareOptions{UsesLastSyncPoint: true})
	require.ErrorIs(t, err, ErrVersionsCollected)
	requireCopy(t, m, true)
	require.Equal(t, source.readAll(), target.readAll())
}

func TestSupersededWriterWritesNothing(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	m := openMigration(source, target)
	stale, _, err := m.takeOver(t.Context(), modeCopy)
	require.NoError(t, err)
	requireCopy(t, m, false)
	require.ErrorIs(t, stale.writeRows(t.Context(), []row{{key: []byte("key"), value: []byte("old")}}), ErrSuperseded)
	require.ErrorIs(t, stale.storeSyncPoint(t.Context(), 1, func(*state) {}), ErrSuperseded)
	require.Empty(t, target.readAll())
}

func TestCopyMovesTheTargetsTimestampsPastTheSources(t *testing.T) {
	t.Parallel()
	source, target := startSide(t), startSide(t)
	m := openMigration(source, target)
	futureTS := oracle.GoTimeToTS(time.Now().Add(time.Hour))
	require.NoError(t, m.source.resetTimestamp(t.Context(), futureTS))
	source.loadRows(8, 8)
	point := requireCopy(t, m, false).SyncPoint
	require.Greater(t, point.SourceTS, futureTS)
	require.Greater(t, target.getTimestamp(), point.SourceTS)
	require.Equal(t, source.readAll(), target.readAll())
}
