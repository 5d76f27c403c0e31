package migrate

import (
	"maps"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/tikvrpc"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

func TestRestoreRangeWithinOneCluster(t *testing.T) {
	t.Parallel()
	side := startSide(t)
	side.loadRows(400, 8000)
	timestamp, expected := side.getTimestamp(), side.readAll()
	span := mvcc.Span{Start: []byte(formatKey(50)), End: []byte(formatKey(350))}
	outside := map[string]string{formatKey(49): "later", formatKey(350): "later"}
	changes := map[string]string{formatKey(349): "later", formatKey(120) + "-new": "later"}
	for index := 50; index < 200; index++ {
		changes[formatKey(index)] = ""
	}
	side.writeValues(changes)
	side.writeValues(outside)
	maps.Copy(expected, outside)
	m, changed := openMigration(side, side, func(config *Config) { config.HasOneCluster = true }), side.readAll()

	for text, badTS := range map[string]uint64{"is required": 0, "in the future": timestamp + 1<<40, "has no key in the range": 1} {
		_, err := m.RestoreRange(t.Context(), span, badTS)
		require.ErrorContains(t, err, text)
	}
	require.Equal(t, changed, side.readAll())

	// A write between the two comparisons is reported.
	writeKey := sync.OnceFunc(func() { side.writeValues(map[string]string{formatKey(50) + "-concurrent": "later"}) })
	observeRequests(m.target, func(request *tikvrpc.Request) {
		if request.Type == tikvrpc.CmdPrewrite && string(request.Prewrite().PrimaryLock) == formatKey(50) {
			writeKey()
		}
	})
	result, err := m.RestoreRange(t.Context(), span, timestamp)
	require.ErrorIs(t, err, ErrRangeWritten)
	require.Equal(t, RangeResult{Timestamp: timestamp, KeyCount: 300, WrittenCount: 151, DeletedCount: 1}, result)
	result, err = m.RestoreRange(t.Context(), span, timestamp)
	require.NoError(t, err)
	require.Equal(t, RangeResult{Timestamp: timestamp, KeyCount: 300, DeletedCount: 1}, result)
	require.Equal(t, expected, side.readAll())

	// A range deletion also removes the versions at timestamp.
	side.destroyRow(10)
	_, err = m.RestoreRange(t.Context(), span, timestamp)
	require.NoError(t, err)
	side.destroyRow(210)
	_, err = m.RestoreRange(t.Context(), span, timestamp)
	require.ErrorIs(t, err, ErrHistoryChanged)

	now := side.getTimestamp()
	minimum, err := side.client.GetPDClient().UpdateServiceGCSafePoint(t.Context(), "gc_worker", 1<<63-1, now)
	require.NoError(t, err)
	require.Equal(t, now, minimum, "a service safe point remains")
	_, err = m.RestoreRange(t.Context(), span, timestamp)
	require.ErrorIs(t, err, ErrVersionsCollected)
}

// The deletion removes its row from both snapshots, so no comparison shows it.
func TestRestoreRangeReportsARangeDeletionDuringItsRun(t *testing.T) {
	t.Parallel()
	side := startSide(t)
	side.loadRows(400, 8)
	timestamp := side.getTimestamp()
	side.writeValues(map[string]string{formatKey(50): "later"})
	m := openMigration(side, side, func(config *Config) { config.HasOneCluster, config.Concurrency = true, 1 })
	destroyRow := sync.OnceFunc(func() { side.destroyRow(210) })
	observeRequests(m.target, func(request *tikvrpc.Request) {
		if request.Type == tikvrpc.CmdPrewrite {
			destroyRow()
		}
	})
	_, err := m.RestoreRange(t.Context(), mvcc.Span{Start: []byte(formatKey(50)), End: []byte(formatKey(350))}, timestamp)
	require.ErrorIs(t, err, ErrHistoryChanged)
}
