package engine

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/mutation"
)

const wideRowBytes = 27_000

func makeWideValue(key string, version, byteCount int) string {
	return strings.Repeat(key+formatRowKey(version), byteCount)[:byteCount]
}

func startCachingCluster(t *testing.T) *packedCluster {
	config := newTestConfig()
	// Each head has its own block.
	config.CacheBytes, config.Packing.BlockBytes = 64<<20, 1
	return newPackedCluster(t, memkv.New(), config, 1)
}

func (c *packedCluster) putWideRows(keys []string, version, byteCount int) {
	values := map[string]string{}
	for _, key := range keys {
		values[key] = makeWideValue(key, version, byteCount)
	}
	c.commit(values)
}

// countGetReads returns the store reads of a get of each key at ts.
func (c *packedCluster) countGetReads(ts uint64, keys ...string) (readCounts []int) {
	o := c.regions[0]
	readCount := o.countReads()
	for _, key := range keys {
		*readCount = 0
		require.Equal(c.t, c.snapshots[ts][key], o.getAt(key, ts))
		readCounts = append(readCounts, *readCount)
	}
	return readCounts
}

func TestWideRowIsCachedByItsWriteAndByItsFirstRead(t *testing.T) {
	o, value := startCachingCluster(t).regions[0], makeWideValue("key", 1, wideRowBytes)
	require.NoError(t, errors.Join(o.put("key", 10, value), o.putInBulk("bulk", 10, value)))
	// The key filter reads heads in the background.
	readCount := 0
	o.faults.FailRead(func(queries []kv.Query) bool {
		if mvcc.IsChunkKey(queries[0].Begin) {
			readCount++
		}
		return false
	}, nil)
	require.Equal(t, value, o.getAt("key", 10))
	require.Zero(t, readCount)
	require.Equal(t, value, o.getAt("bulk", 10))
	require.NotZero(t, readCount)
	readCount = 0
	require.Equal(t, value, o.getAt("bulk", 10))
	require.Zero(t, readCount)
}

func TestColdGetOfAWideRowTakesOneRoundTrip(t *testing.T) {
	c, keys := startCachingCluster(t), listRowKeys(0, 16, 1)
	c.putWideRows(keys[:8], 1, wideRowBytes)
	c.putWideRows(keys[:8], 2, wideRowBytes)
	c.putWideRows(keys[8:9], 1, 3*mvcc.LastChunksBytes)
	c.putRows(keys[9:])
	c.move()
	o := c.regions[0]
	require.NoError(t, o.Load(t.Context()))
	// The first read also fetches the index.
	require.Equal(t, []int{3, 2, 2, 1, 1, 1, 1, 1, 2}, c.countGetReads(c.latestTS, keys[:9]...))

	readAheadCount := 0
	o.faults.FailRead(func(queries []kv.Query) bool {
		readAheadCount += len(queries) - 1
		return false
	}, nil)
	require.Equal(t, []int{1, 1, 1, 1, 1, 1, 1}, c.countGetReads(c.latestTS, keys[9:]...))
	require.Equal(t, 2, readAheadCount, "reads of narrow rows end the read-ahead")
}

func TestChunkThatTheAppliedVersionLacksIsReadAtTheLatest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, value := startCachingCluster(t).regions[0], makeWideValue("key", 1, wideRowBytes)
		time.Sleep(time.Second)
		require.NoError(t, o.putWithOptions(WriteOptions{BypassesCache: true}, "key", 10, value))
		require.Equal(t, value, o.getAt("key", 10))
	})
}

func TestChunkTestsCatchBugs(t *testing.T) {
	mutation.Suite{}.Run(t, []mutation.Bug{
		{
			Name: "a chunk counts as removed at a version before its write", File: "tables/reader.go", Test: "TestChunkThatTheAppliedVersionLacksIsReadAtTheLatest",
			Original: "hasOldChunks && lacksChunk(queries, results)", Replacement: "hasOldChunks && lacksChunk(nil, nil)",
		},
	})
}
