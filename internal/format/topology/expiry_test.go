package topology

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

var sampleWatermark = ExpiryWatermark{TS: 1 << 50, UpdateTS: 7, Holds: []ExpiryHold{{1, 2, 3, 4, time.Second}, {5, 6, 7, 0, time.Minute}}}

func FuzzExpiryRecords(f *testing.F) {
	f.Add(sampleWatermark.encode(), ProgressReport{StoreID: 1, Incarnation: 2}.makeKey())
	f.Fuzz(func(t *testing.T, value, key []byte) {
		watermark := decodeExpiryWatermark(value)
		require.Equal(t, watermark, decodeExpiryWatermark(watermark.encode()))
		if report, isValid := decodeProgressReport(kv.Pair{Key: key, Value: value}); isValid {
			require.Equal(t, key[len(progressReportPrefix):], report.makeKey()[len(progressReportPrefix):])
		}
	})
}

func TestExpiryRecordsFollowFences(t *testing.T) {
	db := memkv.New()
	catalog := NewCatalog(db, nil)
	update := func(apply func(*Change)) {
		_, err := catalog.Update(t.Context(), func(change *Change) error { apply(change); return nil })
		require.NoError(t, err)
	}
	readRecords := func() ExpiryRecords {
		records, err := ReadExpiryRecords(t.Context(), db)
		require.NoError(t, err)
		return records
	}
	var reports []ProgressReport
	for _, address := range []string{"running", "revoked", "released"} {
		var adapter *Adapter
		update(func(change *Change) { adapter = change.Register(Adapter{Address: address}) })
		reports = append(reports, ProgressReport{StoreID: adapter.StoreID, Incarnation: adapter.Incarnation, TS: 9})
		require.NoError(t, readRecords().Commit(t.Context(), db, reports[len(reports)-1], nil))
	}
	running, revoked, released := reports[0], reports[1], reports[2]
	outdated := readRecords()
	update(func(change *Change) {
		change.Revoke(revoked.StoreID, HeartbeatValue(revoked.Incarnation, 0))
		change.ReleaseFence(released.StoreID)
	})
	require.ErrorIs(t, outdated.Commit(t.Context(), db, released, nil), kv.ErrConflict)
	records := readRecords()
	require.Equal(t, [][]ProgressReport{{running}, {revoked}}, [][]ProgressReport{records.Running, records.Failed})

	require.NoError(t, records.Commit(t.Context(), db, released, &sampleWatermark))
	require.ErrorIs(t, records.Commit(t.Context(), db, running, &ExpiryWatermark{}), kv.ErrConflict)
	records = readRecords()
	require.Equal(t, sampleWatermark, records.Watermark)
	require.Empty(t, records.Failed)
}

func TestDamagedExpiryWatermarkCountsAsAbsent(t *testing.T) {
	encoded := sampleWatermark.encode()
	require.Zero(t, decodeExpiryWatermark(encoded[:len(encoded)-1]))
}
