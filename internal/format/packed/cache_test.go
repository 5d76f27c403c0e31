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

func TestIndexOutlastsBlocksAndIsEvictedAfterLongDisuse(t *testing.T) {
	f, cache := newFixture(t), NewCache(smallCacheBytes)
	rarelyUsed, _ := f.writeSegment(leftKeys, makeRows(0, 50, 1, 300))
	f.writeSegment(rightKeys, makeRows(50, 4000, 1, 300))
	layout := f.readLayout()
	f.requireRead(layout, cache, kv.Query{Begin: formatKey(0)})
	// Each call passes about six times the capacity through the protected queue.
	readAllTwice := func() {
		f.commit(kv.Mutation{Key: []byte("i")}) // The previous version could expire.
		for index := 50; index < 4000; index += 5 {
			for range 2 {
				_, err := Source{Layout: layout, Cache: cache}.Read(f.read, []kv.Query{{Begin: formatKey(index)}})
				require.NoError(t, err)
			}
		}
	}
	readAllTwice()
	require.Contains(t, cache.runs, string(rarelyUsed.Runs[0].Prefix))
	for range 4 {
		readAllTwice()
	}
	require.NotContains(t, cache.runs, string(rarelyUsed.Runs[0].Prefix))
}

func TestFullCacheTakesABlockAtItsSecondMiss(t *testing.T) {
	f, layout, _ := newTable(t)
	cache := NewCache(smallCacheBytes)
	for index := 0; !cache.isNearlyFull.Load(); index += 5 {
		f.requireRead(layout, cache, kv.Query{Begin: formatKey(index)})
	}
	var roundCounts []int
	for f.takeCounts(); len(roundCounts) < 3; {
		f.requireRead(layout, cache, kv.Query{Begin: formatKey(3999)})
		roundCounts = append(roundCounts, f.takeCounts()[0])
	}
	require.Equal(t, []int{1, 1, 0}, roundCounts)
}

func TestResultsOutlastTheReuseOfBorrowedBlocks(t *testing.T) {
	f := newFixture(t)
	f.writeSegment(allKeys, makeRows(0, 4000, 1, 200))
	layout, cache := f.readLayout(), NewCache(0)
	var pairs []kv.Pair
	for start := 0; start < 4000; start += 100 {
		results := f.requireRead(layout, cache, makeScan(start, start+100, 0, false), kv.Query{Begin: formatKey(start)})
		pairs = append(append(pairs, results[0].Pairs...), results[1].Pairs...)
	}
	require.Len(t, pairs, 4040)
	for index, pair := range pairs {
		require.Equal(t, formatKey(index/101*100+index%101%100), pair.Key)
		require.Equal(t, f.expected[string(pair.Key)], string(pair.Value))
	}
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
