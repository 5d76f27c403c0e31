package engine

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// writeHistories gives each key versionCount versions, most of them in the history table.
func (c *packedCluster) writeHistories(keys []string, versionCount int) {
	for range versionCount {
		c.putRows(keys)
	}
	c.checkpoint()
}

func TestOldSnapshotCostsNoQueryForEachRow(t *testing.T) {
	const rowCount = 1000
	config := newTestConfig()
	config.CacheBytes = 32 << 20
	c := newPackedCluster(t, memkv.New(), config, 1)
	c.writeHistories(listRowKeys(0, rowCount, 1), 30)
	require.Empty(t, c.regions[0].listStoredKeys('v'))
	c.move()
	queryCount := 0
	c.regions[0].faults.FailRead(func(queries []kv.Query) bool { queryCount += len(queries); return false }, nil)
	require.Equal(t, c.snapshots[15*testTSStep], c.scanRows(15*testTSStep, false))
	require.Less(t, queryCount, rowCount/10)

	queryCount = 0
	for _, key := range listRowKeys(0, rowCount, 10) {
		require.Equal(t, c.snapshots[15*testTSStep][key], c.regions[0].getAt(key, 15*testTSStep))
	}
	require.Equal(t, c.snapshots[15*testTSStep], c.scanRows(15*testTSStep, true))
	require.Zero(t, queryCount, "the blocks are cached, and the archive is not needed")
}

func TestArchivedVersionIsFoundBelowLockRecordsOfAFullHead(t *testing.T) {
	c := newPackedCluster(t, memkv.New(), newTestConfig(), 1)
	keys := []string{"key"}
	c.writeHistories(keys, 5)
	lockedTS := c.latestTS
	for offset := range uint64(10) {
		require.NoError(t, c.regions[0].putEmptyRecord("key", mvcc.RecordLock, lockedTS+2*offset+2))
	}
	c.writeHistories(keys, 10)
	require.Equal(t, c.snapshots[lockedTS], c.scanRows(lockedTS+100, false))
}

func TestHistoryOfOneKeySpansSegments(t *testing.T) {
	for _, keyBytes := range []int{8, mvcc.ShortenedKeyBytes - 1} {
		synctest.Test(t, func(t *testing.T) {
			limits, config := kv.DefaultLimits(), newTestConfig()
			limits.KeyBytes -= 32 // The longest key prefix.
			config.Packing = PackingConfig{BlockBytes: 150, SegmentBytes: 10 * (keyBytes + 60), TailBytes: 5 * (keyBytes + 60), FanOut: 2}
			c := newPackedCluster(t, memkv.NewWithOptions(memkv.Options{Limits: limits}), config, 1)
			prefix := strings.Repeat("k", keyBytes-1)
			keys := []string{prefix + "a", prefix + "b", prefix + "c"}
			c.writeHistories(keys, 20)
			c.writeHistories(keys, 20)
			require.Greater(t, len(c.regions[0].readTableManifests("v", "w")), 2*len(keys))
			c.deleteRange(keys[1], keys[2])
			for ts, rows := range c.snapshots {
				require.Equal(t, rows, c.scanRows(ts, false))
			}
			c.collectGarbage()
			c.verifyNowAndAfterCheckpoint()
			require.Empty(t, c.regions[0].readTableManifests("v", "w"))
		})
	}
}

// The Delete lies in an earlier segment than the Puts that it hides.
func TestDeletedRowStaysAbsentAtEveryStepOfPackedHistorysRemoval(t *testing.T) {
	for commitCount, isComplete := 1, false; !isComplete && !t.Failed(); commitCount++ {
		runPacked(t, func(c *packedCluster) {
			o, keys := c.regions[0], []string{"key"}
			o.closeArchive()
			c.writeHistories(keys, 150)
			c.deleteRows(keys)
			safePoint := c.latestTS
			c.writeHistories(keys, 1)
			// Each collection fits a commit of the small store.
			for ts := safePoint % (15 * testTSStep); ts <= safePoint; ts += 15 * testTSStep {
				require.NoError(c.t, o.CollectGarbage(c.t.Context(), ts))
			}
			o.faults.CutOffAfterCommits(commitCount)
			checkpointed := startAsync(func() error { return runCheckpoint(o) })
			synctest.Wait()
			isComplete = len(checkpointed) > 0
			// A reader that has outlived its ownership sees the tables without the log. This one
			// is no mvcc.LiveReader, so it continues past a pointer whose record is already cleared.
			tablesOnly := struct{ mvcc.StoreReader }{startOwner(c.t, c.store, c.config).tables.NewBackgroundReader(c.t.Context())}
			require.Equal(c.t, "absent", o.readThrough(tablesOnly, "key", safePoint, func() {}), "after %d commits", commitCount)
		})
	}
}

func TestGarbageMarkerSurvivesPacking(t *testing.T) {
	for _, isConverted := range []bool{false, true} {
		runPacked(t, func(c *packedCluster) {
			o := c.regions[0]
			if o.closeArchive(); isConverted {
				o.setFormat2()
			}
			c.deleteRows(listRowKeys(0, 10, 1))
			c.checkpoint()
			o.engine.SetClusterFormat(mvcc.FormatVersion3)
			for hasPacked := true; hasPacked; {
				var err error
				hasPacked, err = o.PackPlainHeads(c.t.Context())
				require.NoError(c.t, err)
			}
			require.Empty(c.t, o.listStoredKeys('v'))
			require.Equal(c.t, 10, o.checkStore().KeyCount)
			c.collectGarbage()
			require.Zero(c.t, o.checkStore().KeyCount)
		})
	}
}

func TestRawRowsArePackedCutAndDeleted(t *testing.T) {
	for keyspace := mvcc.Raw; keyspace < mvcc.KeyspaceCount; keyspace++ {
		runPacked(t, func(c *packedCluster) {
			ctx := c.t.Context()
			encodeKey := func(index int) []byte { return codec.EncodeBytes(nil, []byte(formatRowKey(index))) }
			for index := range 200 {
				key := encodeKey(index)
				require.NoError(c.t, c.regions[0].Write(ctx, WriteOptions{Keyspace: keyspace, Keys: [][]byte{key}}, func(w mvcc.Writer) error {
					w.PutRecord(key, makePut(1, fmt.Sprint(index)))
					return nil
				}))
			}
			c.split(formatRowKey(77))
			require.NoError(c.t, c.regions[1].DeleteRange(ctx, keyspace, encodeKey(90), encodeKey(150)))
			c.move()
			c.verifyStore()
			require.Empty(c.t, c.regions[0].listStoredKeys(mvcc.HeadKey(keyspace, nil)[0]))
			require.Equal(c.t, 140, c.regions[0].checkStore().KeyCount)
			for index := range 200 {
				expected := fmt.Sprint(index)
				if 90 <= index && index < 150 {
					expected = "absent"
				}
				require.Equal(c.t, expected, c.regions[min(index/77, 1)].get(string(encodeKey(index)), ReadOptions{Keyspace: keyspace, Timestamp: mvcc.MaxTimestamp}))
			}
		})
	}
}

func TestPackedHistoryGainsAndLosesRecordsInOneCheckpoint(t *testing.T) {
	runPacked(t, func(c *packedCluster) {
		o, keys := c.regions[0], listRowKeys(0, 30, 1)
		o.closeArchive()
		c.writeHistories(keys, 10)
		require.Greater(c.t, len(o.readTableManifests("v", "w")), 1)
		// The first segment gains a record, then the last does, and then the first loses one.
		require.NoError(c.t, o.write(keys[0], func(w mvcc.Writer, key []byte) { w.DeleteRecord(key, testTSStep) }))
		c.writeHistories([]string{keys[0], keys[len(keys)-1]}, 1)
		c.verifyStore()
		require.Equal(c.t, 10*len(keys)+1, o.checkStore().RecordCount)
	})
}
