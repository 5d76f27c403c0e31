package packed

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/parvane/kvbridge/internal/store/kv"
)

var keyGenerator = rapid.Map(rapid.StringOfN(rapid.RuneFrom([]rune{0, 'a', 'b'}), 0, 4, -1), func(key string) string { return "h" + key })

func drawRows(t *rapid.T, keys kv.Range, hasTombstones bool) rowMap {
	rows := rowMap{}
	lengths := rapid.SampledFrom([][]int{{1}, {0, 0, 0, 0, 3}, {0, 1, 5, 40, 250}}).Draw(t, "lengths")
	for _, key := range rapid.SliceOfN(keyGenerator, 0, 200).Draw(t, "keys") {
		if length := rapid.SampledFrom(lengths).Draw(t, "length"); keys.Contains([]byte(key)) && (length > 0 || hasTombstones) {
			rows[key] = strings.Repeat(rapid.StringN(1, 1, 1).Draw(t, "value"), length)
		}
	}
	return rows
}

// drawFixture divides the table into segments and gaps with heads.
func drawFixture(t *rapid.T) *fixture {
	f := newFixture(t)
	f.options.BlockBytes = rapid.SampledFrom([]int{1, 30, 80, 4000}).Draw(t, "blockBytes")
	f.options.Limits.ValueBytes = rapid.SampledFrom([]int{20, 200, 100_000}).Draw(t, "valueBytes")
	f.maxPairCount = rapid.SampledFrom([]int{0, 0, 1, 3}).Draw(t, "maxPairCount")
	bounds := slices.Compact(slices.Sorted(slices.Values(append(rapid.SliceOfN(keyGenerator, 0, 6).Draw(t, "bounds"), "h", "i"))))
	for index, end := range bounds[1:] {
		keys := kv.Range{Begin: []byte(bounds[index]), End: []byte(end)}
		var runs []rowMap
		for range rapid.SampledFrom([]int{5, 0, 1, 3}).Draw(t, "runCount") {
			if rows := drawRows(t, keys, len(runs) > 0); len(rows) > 0 {
				runs = append(runs, rows)
			}
		}
		if len(runs) > 0 {
			f.writeSegment(keys, runs...)
		} else if rapid.Bool().Draw(t, "hasPlainKeys") {
			f.writeHeads(drawRows(t, keys, false))
		}
	}
	return f
}

var queryGenerator = rapid.Custom(func(t *rapid.T) kv.Query {
	query := kv.Query{Begin: []byte(keyGenerator.Draw(t, "begin"))}
	if !rapid.Bool().Draw(t, "isPoint") {
		begin, end := string(query.Begin), rapid.OneOf(keyGenerator, rapid.Just("i")).Draw(t, "end")
		query.Begin, query.End, query.Reverse = []byte(min(begin, end)), []byte(max(begin, end)), rapid.Bool().Draw(t, "isReverse")
		query.Limit, query.ByteLimit = rapid.IntRange(0, 12).Draw(t, "limit"), rapid.SampledFrom([]int{0, 0, 1, 60}).Draw(t, "byteLimit")
	}
	return query
})

func TestReadsEqualSortedMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := drawFixture(t)
		cache := NewCache(rapid.SampledFrom([]int{0, 1, 3000, 1 << 20}).Draw(t, "cacheBytes"))
		partial, err := readLayout(f.read, kv.Range{Begin: []byte("ha"), End: []byte("hb")}, false)
		require.NoError(t, err)
		layouts := []*Layout{nil, f.readLayout(), partial}
		layouts[1].IsPacked = !f.hasPlainKeys && rapid.Bool().Draw(t, "isPacked")
		for range 30 {
			f.requireRead(rapid.SampledFrom(layouts).Draw(t, "layout"), cache, rapid.SliceOfN(queryGenerator, 1, 5).Draw(t, "queries")...)
			require.True(t, cache.GetUsedBytes() <= cache.capacityBytes)
		}
		for _, isReverse := range []bool{false, true} {
			for query, hasMore := (kv.Query{Begin: allKeys.Begin, End: allKeys.End, ByteLimit: 20, Reverse: isReverse}), true; hasMore; {
				query, hasMore = query.Resume(f.requireRead(layouts[1], cache, query)[0])
			}
		}
	})
}

func TestScanRunsKeepsTombstones(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := drawFixture(t)
		for _, manifest := range f.readLayout().Manifests {
			keys := intersect(manifest.Keys, kv.Range{Begin: []byte(keyGenerator.Draw(t, "begin")), End: allKeys.End})
			expected, actual := maps.Clone(f.expected), rowMap{}
			maps.DeleteFunc(expected, func(key, _ string) bool { return !keys.Contains([]byte(key)) })
			lastKey := ""
			require.NoError(t, ScanRuns(f.read, nil, manifest.Runs, keys, func(key, value []byte) error {
				require.Less(t, lastKey, string(key))
				lastKey, actual[string(key)] = string(key), string(value)
				return nil
			}))
			require.Equal(t, expected, actual)
		}
	})
}
