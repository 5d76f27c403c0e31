package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/upload"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// makeSpacedRows returns rowCount rows at commitTS, from the index first on.
func makeSpacedRows(first, step, rowCount int, commitTS uint64, value string) (rows []upload.Row) {
	for index := range rowCount {
		rows = append(rows, upload.Row{Key: fmt.Appendf(nil, "k%05d", first+step*index), CommitTS: commitTS, Value: []byte(value)})
	}
	return rows
}

func TestIngestBetweenExistingKeysLogsOnlyTheRowsOfThoseKeys(t *testing.T) {
	t.Parallel()
	config := newIngestConfig()
	config.CacheBytes, config.Packing = 1<<20, PackingConfig{BlockBytes: 1000, SegmentBytes: 20_000, TailBytes: 200, FanOut: 2}
	o := startOwner(t, memkv.New(), config)
	require.NoError(t, o.ingest(o.stageFile(makeSpacedRows(0, 2, 2000, 10, "o"))))
	require.NoError(t, o.put("k00101", 10, "p"))
	require.NoError(t, o.put("k00103", 10, "p"))
	require.NoError(t, o.write("k00103", func(w mvcc.Writer, key []byte) { w.DeleteRecord(key, 10) }))
	require.Equal(t, "absent", o.getAt("k00105", ingestTS))

	require.NoError(t, o.ingest(o.stageFile(makeSpacedRows(1, 2, 2000, ingestTS, "i"))))
	require.Less(t, o.GetLoggedBytes(), int64(1000))
	require.Equal(t, "i", o.getAt("k00105", ingestTS))

	// The stored heads are too many to scan for these.
	require.NoError(t, o.ingest(o.stageFile(makeSpacedRows(0, 199, 20, ingestTS+1, "s"))))
	latest := []byte(strings.Repeat("oi", 2000))
	for index := range 20 {
		latest[199*index] = 's'
	}
	for range 2 {
		require.Equal(t, strings.Repeat("o", 51)+"p"+strings.Repeat("o", 1949), o.requireValues(10))
		require.Equal(t, strings.Repeat("oi", 2000), o.requireValues(ingestTS))
		require.Equal(t, string(latest), o.requireValues(ingestTS+1))
		o = o.failOver()
	}
	require.Equal(t, upload.CheckReport{}, o.checkUploads())
}

func TestAbortEndsOnlyAnIngestWithDamagedData(t *testing.T) {
	t.Parallel()
	for name, prefix := range map[string]string{"frame": "ud", "run": string(rune(segment.RunTable)), "file": "uf"} {
		o := startOwner(t, memkv.New(), newIngestConfig())
		require.NoError(t, o.put(formatIngestKey(9), 10, "o"))
		rows := makeIngestRows(0, ingestRowCount, "i")
		file := o.stageFile(rows)
		hold := o.faults.HoldCommit(faultkv.MatchWrittenKey([]byte("ui")), faultkv.AfterStore)
		result := startAsync(func() error { return o.ingest(file) })
		receive(t, hold.Reached())
		o.changeFence(func(tx *kv.Transaction) {
			pairs, err := tx.GetRangeReverse(t.Context(), kv.PrefixRange([]byte(prefix)), 1)
			require.NoError(t, err)
			tx.Set(pairs[0].Key, []byte("damaged"))
		})
		hold.Release()
		requireBlocked(t, result)
		if name == "run" {
			o.stop()
			require.ErrorIs(t, receive(t, result), ErrUnknownOutcome)
			o, result = o.failOver(), nil
		}
		require.Equal(t, errIngestInProgress.Error(), o.getAt(formatIngestKey(9), 10), name)

		aborted, err := upload.AbortIngests(t.Context(), o.store, file.ID.RegionID+1)
		require.NoError(t, err)
		require.Empty(t, aborted)
		_, err = upload.AbortIngests(t.Context(), o.store, file.ID.RegionID)
		require.NoError(t, err)
		require.Eventually(t, func() bool { return o.getAt(formatIngestKey(9), 10) == "o" }, testTimeout, time.Millisecond, name)
		if result != nil {
			require.ErrorIs(t, receive(t, result), ErrIngestAborted)
		}
		_, err = upload.ReadFiles(t.Context(), o.store, []upload.FileID{file.ID})
		require.ErrorIs(t, err, upload.ErrMissing)
		require.NoError(t, o.ingest(o.stageFile(rows)))
		require.Equal(t, strings.Repeat("i", ingestRowCount), o.failOver().requireValues(ingestTS))
		if name != "file" {
			require.Equal(t, upload.CheckReport{}, o.checkUploads())
		}
	}

	o := startOwner(t, memkv.New(), newIngestConfig())
	file, hold, result := o.holdIngest()
	aborted, err := upload.AbortIngests(t.Context(), o.store, file.ID.RegionID)
	require.NoError(t, err)
	require.Len(t, aborted, 1)
	hold.Release()
	require.NoError(t, receive(t, result))
	require.Equal(t, strings.Repeat("i", ingestRowCount), o.requireValues(ingestTS))
}
