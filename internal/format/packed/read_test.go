package packed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/block"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// newTable returns 4,000 rows of 200 bytes under three newer runs, with only their indexes cached.
func newTable(t *testing.T) (*fixture, *Layout, *Cache) {
	f, cache := newFixture(t), NewCache(64<<20)
	_, written := f.writeSegment(allKeys, makeRows(0, 4000, 1, 200), makeRows(0, 4000, 7, 200), makeRows(0, 4000, 11, 200), makeRows(0, 4000, 13, 200))
	for _, run := range written {
		cache.AddRun(sortedrun.Written{Run: run.Run, Index: run.Index})
	}
	return f, f.readLayout(), cache
}

func TestColdPointReadFetchesOneBlock(t *testing.T) {
	f, layout, cache := newTable(t)
	// These are in the base alone, in the oldest run too, and in all runs.
	for _, index := range []int{1000, 2100, 3003} {
		f.requireRead(layout, cache, kv.Query{Begin: formatKey(index)})
		require.Equal(t, [3]int{1, 1, 1}, f.takeCounts())
		f.requireRead(layout, cache, kv.Query{Begin: formatKey(index)})
		require.Zero(t, f.takeCounts())
	}
	f.requireRead(layout, cache, kv.Query{Begin: formatKey(4000)})
	require.Zero(t, f.takeCounts(), "a key above all runs")
	f.requireRead(layout, nil, kv.Query{Begin: formatKey(1000)})
	require.Equal(t, [3]int{2, 5, 5}, f.takeCounts(), "all indexes, and then one block")
}

func TestQueriesOfOneReadShareTheirBlocksAndTheirRound(t *testing.T) {
	f, layout, cache := newTable(t)
	queries := []kv.Query{{Begin: []byte("i")}}
	for index := range 100 {
		queries = append(queries, kv.Query{Begin: formatKey(index)})
	}
	results, err := Source{layout, cache, f}.Read(f.read, queries)
	require.NoError(t, err)
	require.Equal(t, "intent", string(results[0].Pairs[0].Value))
	counts := f.takeCounts()
	require.Equal(t, []int{1, 5}, counts[:2], "the intent, and one range of each run")
	require.Less(t, counts[2], 12)
}

func TestShortScanFetchesFewBlocksInOneRound(t *testing.T) {
	for _, isReverse := range []bool{false, true} {
		f, layout, cache := newTable(t)
		require.Len(t, f.requireRead(layout, cache, makeScan(1000, 3000, 5, isReverse))[0].Pairs, 5)
		counts := f.takeCounts()
		require.Equal(t, 1, counts[0])
		require.LessOrEqual(t, counts[2], 5)
		require.Zero(t, f.announcedRowCount)
	}
}

func TestLongScanFetchesEachBlockOnce(t *testing.T) {
	for _, isReverse := range []bool{false, true} {
		f, layout, cache := newTable(t)
		pageCount, blockCount := 0, 0
		for query, hasMore := makeScan(0, 4000, 0, isReverse), true; hasMore; pageCount++ {
			query.Limit = 1000
			result := f.requireRead(layout, cache, query)[0]
			query.Limit = 0
			query, hasMore = query.Resume(result)
		}
		for _, run := range layout.Manifests[0].Runs {
			blockCount += run.BlockValueCount
		}
		counts := f.takeCounts()
		require.Equal(t, blockCount, counts[2])
		require.LessOrEqual(t, counts[0], pageCount)
		require.LessOrEqual(t, pageCount, 6)
	}
}

func TestScanReadsOnlyTheTailRunsThatItReaches(t *testing.T) {
	f := newFixture(t)
	var runs []rowMap
	for start := 0; start < 5000; start += 100 {
		runs = append(runs, makeRows(start, start+100, 1, 10))
	}
	f.writeSegment(allKeys, runs...)
	layout := f.readLayout()
	for _, isReverse := range []bool{false, true} {
		f.requireRead(layout, nil, makeScan(0, 5000, 10, isReverse))
		require.Equal(t, [3]int{1, 1, 1}, f.takeCounts())
	}
}

func TestScanPassesDeletedRowsInFewRounds(t *testing.T) {
	f := newFixture(t)
	f.writeSegment(allKeys, makeRows(0, 20_001, 1, 100), makeRows(0, 20_000, 1, 0))
	require.Len(t, f.requireRead(f.readLayout(), nil, makeScan(0, 30_000, 1, false))[0].Pairs, 1)
	require.LessOrEqual(t, f.takeCounts()[0], 12)
	require.Greater(t, f.announcedRowCount, 20_000)
}

func TestReadWithoutLayoutLoadsABoundedPartOfTheManifests(t *testing.T) {
	const segmentCount = 500
	f := newFixture(t)
	for index := range segmentCount {
		f.writeSegment(kv.Range{Begin: formatKey(index), End: formatKey(index + 1)}, makeRows(index, index+1, 1, 10))
	}
	for _, isReverse := range []bool{false, true} {
		f.requireRead(nil, nil, makeScan(0, segmentCount, 1, isReverse))
		require.LessOrEqual(t, f.takeCounts()[2], 2*maxLayoutPartCount+2)
	}
}

func TestDamagedMissingOrMisplacedValueFailsEveryReadOfIt(t *testing.T) {
	for runIndex := range 2 {
		for valueIndex, valueCount := 0, 1; valueIndex < valueCount; valueIndex++ {
			for _, damage := range []string{"missing", "damaged", "misplaced"} {
				f := newFixture(t)
				f.options.BlockBytes = 100
				manifest, _ := f.writeSegment(allKeys, makeRows(0, 12, 1, 30), makeRows(0, 12, 3, 40))
				run := &manifest.Runs[runIndex]
				valueCount = run.ValueCount
				mutation := kv.Mutation{Key: run.MakeValueKey(valueIndex), Value: []byte("not a block")}
				switch damage {
				case "missing":
					mutation = kv.Mutation{Type: kv.Clear, Key: mutation.Key}
				case "misplaced":
					mutation.Value, _, _ = kv.ReadKey(t.Context(), f.db, f.version, manifest.Runs[1-runIndex].MakeValueKey(min(valueIndex, 1)))
				}
				f.commit(mutation)
				requireDamageIsDetected(t, f, manifest)
			}
		}
	}
}

func requireDamageIsDetected(t *testing.T, f *fixture, manifest *segment.Manifest) {
	for _, isReverse := range []bool{false, true} {
		_, err := Source{nil, nil, f}.Read(f.read, []kv.Query{makeScan(0, 12, 0, isReverse)})
		require.ErrorIs(t, err, block.ErrCorrupt)
		var damage *DamageError
		require.ErrorAs(t, err, &damage)
		require.Equal(t, manifest.Keys, damage.Keys)
	}
	for index := range 12 {
		query := kv.Query{Begin: formatKey(index)}
		if results, err := (Source{nil, nil, f}).Read(f.read, []kv.Query{query}); err != nil {
			require.ErrorIs(t, err, block.ErrCorrupt)
		} else {
			f.requireContract(query, results[0])
		}
	}
}

func TestRowsLargerThanAValueAndTheLongestKeys(t *testing.T) {
	f, rows := newFixture(t), rowMap{}
	for key, value := range makeRows(0, 20, 1, f.options.Limits.ValueBytes) {
		rows[key+value[:f.options.Limits.KeyBytes-len(key)]] = value
	}
	f.writeSegment(allKeys, rows)
	for key := range rows {
		f.requireRead(nil, nil, kv.Query{Begin: []byte(key)}, kv.Query{Begin: []byte(key), End: allKeys.End})
	}
}

func TestCachedOlderRunDoesNotHideANewerOne(t *testing.T) {
	f, cache := newFixture(t), NewCache(1<<20)
	_, written := f.writeSegment(allKeys, makeRows(0, 100, 1, 200), makeRows(0, 100, 2, 200), makeRows(0, 100, 4, 0))
	cache.AddRun(written[0])
	cache.AddRun(sortedrun.Written{Run: written[1].Run, Index: written[1].Index})
	f.requireRead(f.readLayout(), cache, kv.Query{Begin: formatKey(1)}, kv.Query{Begin: formatKey(2)}, kv.Query{Begin: formatKey(4)})
}

func TestWindowIncludesARunThatStartsAtItsBound(t *testing.T) {
	f := newFixture(t)
	f.options.BlockBytes = 1
	f.writeSegment(allKeys, makeRows(0, 3, 1, 10), makeRows(1, 3, 1, 20))
	f.requireRead(f.readLayout(), nil, makeScan(0, 3, 2, false))
}

func TestUnorderedQueriesShareOneLoadOfTheManifests(t *testing.T) {
	f, _, cache := newTable(t)
	var queries []kv.Query
	for index := 100; index > 0; index-- {
		queries = append(queries, kv.Query{Begin: formatKey(index)})
	}
	f.requireRead(nil, cache, queries...)
	require.Equal(t, 3, f.takeCounts()[0], "the bound of the manifests, the manifests, and the blocks")
}
