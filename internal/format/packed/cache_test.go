package packed

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const smallCacheBytes = 200 << 10

func (f *fixture) scanAll(layout *Layout, cache *Cache) {
	for query, hasMore := (kv.Query{Begin: allKeys.Begin, End: allKeys.End, ByteLimit: 300_000}), true; hasMore; {
		query, hasMore = query.Resume(f.requireRead(layout, cache, query)[0])
	}
	f.takeCounts()
}

func TestLongScanEvictsNoBlockInRepeatedUse(t *testing.T) {
	f, layout, _ := newTable(t)
	cache, hotScan := NewCache(smallCacheBytes), makeScan(100, 200, 0, false)
	f.requireRead(layout, cache, hotScan)
	f.requireRead(layout, cache, hotScan)
	f.scanAll(layout, cache)
	f.requireRead(layout, cache, hotScan)
	require.Zero(t, f.takeCounts())
	require.InDelta(t, smallCacheBytes, cache.GetUsedBytes(), smallCacheBytes/10)
}

func TestWrittenRunsOfNarrowRowsOutlastScansAndReplacedRuns(t *testing.T) {
	f, cache := newFixture(t), NewCache(smallCacheBytes)
	directory := NewDirectory([]kv.Range{allKeys}, cache)
	directory.Load(nil)
	replaceSegment := func(keys kv.Range, rows rowMap) {
		directory.BeginChange(f.version)
		manifest, written := f.writeSegment(keys, rows)
		directory.EndChange(f.version, nil, []*segment.Manifest{manifest}, written...)
	}
	replaceSegment(leftKeys, makeRows(0, 50, 1, 20))
	for range 20 {
		replaceSegment(rightKeys, makeRows(50, 1000, 1, 20))
	}
	replaceSegment(rightKeys, makeRows(50, 2000, 1, 300))
	f.takeCounts()
	f.requireRead(directory.FindLayout(f.version), cache, makeScan(0, 50, 0, true))
	require.Zero(t, f.takeCounts())
}

func TestMergeAddsNoBlockToTheCache(t *testing.T) {
	f, layout, cache := newTable(t)
	usedBytes, rowCount := cache.GetUsedBytes(), 0
	require.NoError(t, ScanRuns(f.read, cache, layout.Manifests[0].Runs, allKeys, func(_, _ []byte) error {
		rowCount++
		return nil
	}))
	require.Equal(t, []int{usedBytes, 4000}, []int{cache.GetUsedBytes(), rowCount})
}

func TestConcurrentReadsKeepTheCacheWithinItsBound(t *testing.T) {
	f, layout, _ := newTable(t)
	cache := NewCache(smallCacheBytes / 4)
	var group sync.WaitGroup
	for index := range 4 {
		group.Go(func() {
			reader := *f
			for start := index; start < 4000; start += 200 {
				reader.requireRead(layout, cache, makeScan(start, 4000, 100, false), kv.Query{Begin: formatKey(4000 - start)})
				cache.demoteRun(layout.Manifests[0].Runs[index].Prefix)
			}
		})
	}
	group.Wait()
	usedBytes := 0
	for _, run := range cache.runs {
		for cached := range run.visitEntries {
			usedBytes += cached.memoryBytes
		}
	}
	require.Equal(t, usedBytes, cache.GetUsedBytes())
	require.LessOrEqual(t, usedBytes, smallCacheBytes/4)
}
