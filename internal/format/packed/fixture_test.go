package packed

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

var allKeys = kv.PrefixRange([]byte("h"))

// rowMap maps keys to values. An empty value is a tombstone.
type rowMap map[string]string

// fixture is a store with segments, and the rows that it is expected to hold.
type fixture struct {
	t            require.TestingT
	db           *memkv.DB
	version      kv.Version
	options      sortedrun.Options
	expected     rowMap
	runCount     uint64
	hasPlainKeys bool
	// maxPairCount, unless 0, ends the store's replies early.
	maxPairCount int
	// The counts are of the calls of read, their queries, and the pairs returned.
	roundCount, queryCount, pairCount int
	announcedRowCount                 int
}

func newFixture(t require.TestingT) *fixture {
	f := &fixture{t: t, db: memkv.New(), expected: rowMap{}, options: sortedrun.Options{KeepsBlocks: true, Limits: kv.DefaultLimits()}}
	f.commit(kv.Mutation{Key: []byte("i"), Value: []byte("intent")})
	return f
}

func (f *fixture) commit(mutations ...kv.Mutation) {
	readVersion, err := f.db.GetReadVersion(context.Background(), kv.PriorityDefault)
	require.NoError(f.t, err)
	f.version, err = f.db.Commit(context.Background(), &kv.Commit{ReadVersion: readVersion, Mutations: mutations})
	require.NoError(f.t, err)
}

func (f *fixture) read(queries []kv.Query) ([]kv.Result, error) {
	results, err := f.db.Read(context.Background(), f.version, queries)
	f.roundCount, f.queryCount = f.roundCount+1, f.queryCount+len(queries)
	for index, result := range results {
		if f.maxPairCount > 0 && len(result.Pairs) > f.maxPairCount {
			results[index] = kv.Result{Pairs: result.Pairs[:f.maxPairCount], More: true}
		}
		f.pairCount += len(results[index].Pairs)
	}
	return results, err
}

// takeCounts returns the rounds, queries and pairs since the last call.
func (f *fixture) takeCounts() [3]int {
	counts := [3]int{f.roundCount, f.queryCount, f.pairCount}
	f.roundCount, f.queryCount, f.pairCount = 0, 0, 0
	return counts
}

func (f *fixture) writeRun(begin []byte, rows rowMap, hasFilters bool) sortedrun.Written {
	f.runCount++
	f.options.HasFilters = hasFilters
	writer := sortedrun.NewWriter(segment.MakeRunPrefix(begin, segment.RunID{Sequence: f.runCount}), f.options)
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		require.NoError(f.t, writer.Add([]byte(key), []byte(rows[key])))
	}
	written, mutations := writer.Finish()
	f.commit(mutations...)
	return written
}

// writeSegment stores runs, oldest first and none empty, in place of any segment that starts in keys.
func (f *fixture) writeSegment(keys kv.Range, runs ...rowMap) (manifest *segment.Manifest, written []sortedrun.Written) {
	f.commit(segment.ListClears(keys)...)
	maps.DeleteFunc(f.expected, func(key, _ string) bool { return keys.Contains([]byte(key)) })
	manifest = &segment.Manifest{Keys: keys}
	for index, rows := range runs {
		written = append(written, f.writeRun(keys.Begin, rows, index > 0))
		manifest.Runs = slices.Insert(manifest.Runs, 0, written[index].Run)
		maps.Copy(f.expected, rows)
	}
	f.commit(manifest.Encode(f.options.Limits.ValueBytes)...)
	return manifest, written
}

func (f *fixture) writeHeads(rows rowMap) {
	for key, value := range rows {
		if value != "" {
			f.commit(kv.Mutation{Key: []byte(key), Value: []byte(value)})
			f.expected[key], f.hasPlainKeys = value, true
		}
	}
}

func (f *fixture) readLayout() *Layout {
	manifests, err := segment.ReadManifests(f.read, allKeys)
	require.NoError(f.t, err)
	f.takeCounts()
	return &Layout{Ranges: []kv.Range{allKeys}, Manifests: manifests}
}

// listExpected returns all rows of query, whatever its limits.
func (f *fixture) listExpected(query kv.Query) (pairs []kv.Pair) {
	keys := (&task{query: query}).getKeys()
	for _, key := range slices.Sorted(maps.Keys(f.expected)) {
		if keys.Contains([]byte(key)) && f.expected[key] != "" {
			pairs = append(pairs, kv.Pair{Key: []byte(key), Value: []byte(f.expected[key])})
		}
	}
	if query.Reverse {
		slices.Reverse(pairs)
	}
	return pairs
}

// requireContract requires that result is one that kv.DB.Read could return.
func (f *fixture) requireContract(query kv.Query, result kv.Result) {
	expected := f.listExpected(query)
	if result.More {
		require.NotEmpty(f.t, result.Pairs)
		expected = expected[:min(len(expected), len(result.Pairs))]
	}
	require.True(f.t, query.Limit == 0 || len(result.Pairs) <= query.Limit)
	require.True(f.t, slices.EqualFunc(expected, result.Pairs, func(a, b kv.Pair) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }),
		"query %+v: expected %q, got %q", query, expected, result.Pairs)
}

func (f *fixture) OnFetch(int, int) {}

func (f *fixture) BeforeLongMerge(rowCount int) { f.announcedRowCount += rowCount }

func (f *fixture) requireRead(layout *Layout, cache *Cache, queries ...kv.Query) []kv.Result {
	results, err := Source{layout, cache, f}.Read(f.read, queries)
	require.NoError(f.t, err)
	require.Len(f.t, results, len(queries))
	for index, query := range queries {
		f.requireContract(query, results[index])
	}
	return results
}

func formatKey(index int) []byte { return fmt.Appendf(nil, "h%06d", index) }

// makeRows returns every stride-th row below endIndex, with a value that compresses little.
func makeRows(startIndex, endIndex, stride, valueBytes int) rowMap {
	rows := rowMap{}
	for index := startIndex; index < endIndex; index += stride {
		var value []byte
		for len(value) < valueBytes {
			value = fmt.Appendf(value, "%016x", sortedrun.HashKey(fmt.Append(nil, index, stride, len(value))))
		}
		rows[string(formatKey(index))] = string(value[:valueBytes])
	}
	return rows
}

func makeScan(startIndex, endIndex, limit int, isReverse bool) kv.Query {
	return kv.Query{Begin: formatKey(startIndex), End: formatKey(endIndex), Limit: limit, ByteLimit: maxWindowBytes, Reverse: isReverse}
}
