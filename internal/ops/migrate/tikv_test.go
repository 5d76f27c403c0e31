package migrate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/verify/pddouble/tikvtest"
)

func startTiKVSide(t *testing.T) *testSide {
	addresses := tikvtest.Start(t, "--cores", "2").PDAddresses
	client, err := txnkv.NewClient(addresses)
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return &testSide{t: t, client: client, addresses: addresses}
}

func openMigrationFromTiKV(t *testing.T, options ...func(*Config)) (m *Migration, source, target *testSide) {
	source, target = startTiKVSide(t), startSide(t)
	return openMigration(source, target, options...), source, target
}

func TestRangeDeletionOnTiKVCancelsAComparison(t *testing.T) {
	m, source, _ := openMigrationFromTiKV(t)
	source.loadRows(8, 8)
	requireCopy(t, m, false)
	startFollow(t, m)
	requireComparison(t, m, CompareOptions{})
	_, err := source.client.DeleteRange(t.Context(), []byte(formatKey(1)), []byte(formatKey(2)), 1)
	require.NoError(t, err)
	requireCutOverError(t, m, true, ErrClustersDiffer)
	require.EqualValues(t, 1, requireCopy(t, m, true).KeyCount)
	startFollow(t, m)
	requireComparison(t, m, CompareOptions{})
	requireCutOverError(t, m, true, nil)
	requireCutOverError(t, m, true, nil)
	source.writeValues(map[string]string{"r": "value"})
	requireCutOverError(t, m, true, ErrSourceIsWritten)
}

func TestWritesToRawPrefixOnTiKVDoNotStallOtherKeys(t *testing.T) {
	m, source, target := openMigrationFromTiKV(t)
	requireCopy(t, m, false)
	startFollow(t, m)
	source.writeValues(map[string]string{"order": "paid"})
	for deadline := time.Now().Add(testTimeout); target.readAll()["order"] == ""; {
		require.True(t, time.Now().Before(deadline))
		source.writeValues(map[string]string{"rate": "1"})
	}
}

func TestUnreportedSpanHoldsNoResolvedTimestampOfTiKV(t *testing.T) {
	f := &feed{}
	require.True(t, f.isReported(unreportedSpan))
	f.isTiKV.Store(true)
	require.False(t, f.isReported(unreportedSpan))
	require.True(t, f.isReported(mvcc.Span{End: unreportedSpan.End}))
	require.True(t, f.isReported(mvcc.Span{Start: unreportedSpan.Start}))
}

func TestFollowFromTiKVCoversEveryKeyPrefixAndOrphanedLocks(t *testing.T) {
	m, source, target := openMigrationFromTiKV(t, setLockGracePeriod(time.Second))
	source.writeValues(map[string]string{"removed": "value"})
	requireCopy(t, m, false)
	startFollow(t, m)
	source.writeValues(map[string]string{"removed": ""})
	requireEqualSyncPoints(t, m, source, target)

	transaction, err := source.client.Begin()
	require.NoError(t, err)
	transaction.SetEnable1PC(true)
	// With a zero as its last byte, TiKV's change-data service can decode a record as a raw value.
	for prefix := range 256 {
		require.NoError(t, transaction.Set([]byte{byte(prefix), 1}, []byte("value\x00")))
	}
	require.NoError(t, transaction.Commit(t.Context()))
	source.prewriteKey("abandoned", "abandoned", source.getTimestamp())
	require.Empty(t, requireComparison(t, m, CompareOptions{}).DifferingRanges)
	require.Len(t, target.readAll(), 256)
}

func TestCheckOfTiKVNeedsNoVersionsOfTheOtherCluster(t *testing.T) {
	m, source, target := openMigrationFromTiKV(t)
	source.writeValues(map[string]string{"rate": "1"})
	point := requireCopy(t, m, false).SyncPoint
	_, err := target.client.GC(t.Context(), target.getTimestamp())
	require.NoError(t, err)
	require.NoError(t, m.checkSourceUnchanged(t.Context(), point))
	source.writeValues(map[string]string{"rate": "2"})
	require.ErrorIs(t, m.checkSourceUnchanged(t.Context(), point), ErrSourceIsWritten)
}
