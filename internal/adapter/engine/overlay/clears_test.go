package overlay

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

func makeHeadKey(index int) []byte {
	return mvcc.HeadKey(mvcc.Transactional, fmt.Appendf(nil, "%06d", index))
}

func sortPairs(values map[string]string) (pairs []kv.Pair) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		pairs = append(pairs, kv.Pair{Key: []byte(key), Value: []byte(values[key])})
	}
	return pairs
}

// selectPairs returns the ascending pairs within query, in its order.
func selectPairs(pairs []kv.Pair, query kv.Query) []kv.Pair {
	seek := func(key []byte) int {
		index, _ := slices.BinarySearchFunc(pairs, key, func(pair kv.Pair, key []byte) int { return bytes.Compare(pair.Key, key) })
		return index
	}
	selected := append([]kv.Pair{}, pairs[seek(query.Begin):seek(query.End)]...)
	if query.Reverse {
		slices.Reverse(selected)
	}
	return selected
}

// makeReadFunc reads from the ascending pairs, in pages of at most maxPageCount of them.
func makeReadFunc(pairs []kv.Pair, maxPageCount int, onRead func()) commitlog.ReadFunc {
	return func(queries []kv.Query) (results []kv.Result, _ error) {
		onRead()
		for _, query := range queries {
			selected, limit := selectPairs(pairs, query), maxPageCount
			if query.Limit > 0 {
				limit = min(limit, query.Limit)
			}
			results = append(results, kv.Result{Pairs: selected[:min(limit, len(selected))], More: len(selected) >= limit})
		}
		return results, nil
	}
}

// drawTables returns the store's pairs, an overlay with runs of Clears, and the pairs of both together.
func drawTables(random *rand.Rand, keyCount int) (stored []kv.Pair, o *Overlay, merged []kv.Pair) {
	storedValues, mergedValues, entry := map[string]string{}, map[string]string{}, &commitlog.Entry{Sequence: 1}
	var storedShare, clearShare, setShare float64
	for index := range keyCount {
		if index == 0 || random.IntN(keyCount/8) == 0 {
			storedShare, clearShare, setShare = []float64{0, 0.5, 1}[random.IntN(3)], []float64{0, 0.5, 1, 1}[random.IntN(4)], []float64{0, 0, 0.1}[random.IntN(3)]
		}
		key := makeHeadKey(index)
		if random.Float64() < storedShare {
			storedValues[string(key)], mergedValues[string(key)] = "stored", "stored"
		}
		if random.Float64() < setShare {
			entry.Mutations, mergedValues[string(key)] = append(entry.Mutations, kv.Mutation{Key: key, Value: []byte("logged")}), "logged"
		} else if random.Float64() < clearShare {
			entry.Mutations = append(entry.Mutations, kv.Mutation{Type: kv.Clear, Key: key})
			delete(mergedValues, string(key))
		}
	}
	o = &Overlay{}
	o.Publish(entry, 0, nil)
	return sortPairs(storedValues), o, sortPairs(mergedValues)
}

func drawQuery(random *rand.Rand, keyCount int) kv.Query {
	first, second := random.IntN(keyCount), random.IntN(keyCount)
	return kv.Query{Begin: makeHeadKey(min(first, second)), End: makeHeadKey(max(first, second) + 1),
		Limit: []int{0, 1, 3, 40, 200}[random.IntN(5)], ByteLimit: []int{0, 100}[random.IntN(2)], Reverse: random.IntN(2) == 0}
}

func TestPagesAmongClearsAreBoundedAndCoverTheirRange(t *testing.T) {
	t.Parallel()
	const keyCount = 1000
	random := rand.New(rand.NewPCG(3, 4))
	for range 300 {
		stored, o, merged := drawTables(random, keyCount)
		query, readCount := drawQuery(random, keyCount), 0
		read := makeReadFunc(stored, 1+random.IntN(300), func() { readCount++ })
		expected, actual := selectPairs(merged, query), []kv.Pair{}
		for pageCount := 1; ; pageCount++ {
			queries, lastKeys := []kv.Query{query}, make([][]byte, 1)
			patches := o.Capture(queries, 0).Patches
			if patches != nil && query.Limit > 0 {
				require.LessOrEqual(t, patches[0].GetMutationCount(), 2*query.Limit+16)
			}
			results, err := commitlog.ReadPatchedPages(read, queries, patches, lastKeys)
			require.NoError(t, err)
			require.Equal(t, pageCount, readCount)
			if actual = append(actual, results[0].Pairs...); !results[0].More {
				require.Nil(t, lastKeys[0])
				break
			} else if lastKeys[0] == nil {
				lastKeys[0] = actual[len(actual)-1].Key
			}
			if query.Reverse {
				query.End = lastKeys[0]
			} else {
				query.Begin = kv.KeyAfter(lastKeys[0])
			}
		}
		require.Equal(t, expected, actual)
	}
}

func TestReadThatPassesClearsStaysInItsSnapshot(t *testing.T) {
	t.Parallel()
	const keyCount = 1000
	random := rand.New(rand.NewPCG(5, 6))
	for range 300 {
		stored, o, merged := drawTables(random, keyCount)
		queries := []kv.Query{drawQuery(random, keyCount), drawQuery(random, keyCount), drawQuery(random, keyCount)}
		read := makeReadFunc(stored, 1+random.IntN(300), func() {
			o.RemoveBelow(2, 0)
			o.Publish(&commitlog.Entry{Sequence: 2, Mutations: []kv.Mutation{{Key: makeHeadKey(random.IntN(keyCount)), Value: []byte("later")}}}, 0, nil)
		})
		results, err := commitlog.ReadPatched(read, queries, o.Capture(queries, 0).Patches)
		require.NoError(t, err)
		for index, result := range results {
			expected := selectPairs(merged, queries[index])
			if result.More {
				require.NotEmpty(t, result.Pairs)
				expected = expected[:len(result.Pairs)]
			}
			require.Equal(t, expected, append([]kv.Pair{}, result.Pairs...))
			require.True(t, queries[index].Limit == 0 || len(result.Pairs) <= queries[index].Limit)
		}
	}
}

// The collection of a long history reads it from the retained version, which the Clears of its earlier passes follow.
func TestLargePageContinuesAfterClears(t *testing.T) {
	t.Parallel()
	values, entry := map[string]string{}, &commitlog.Entry{Sequence: 1}
	for index := range 3000 {
		if values[string(makeHeadKey(index))] = "stored"; index > 0 && index < 2000 {
			entry.Mutations = append(entry.Mutations, kv.Mutation{Type: kv.Clear, Key: makeHeadKey(index)})
		}
	}
	var o Overlay
	o.Publish(entry, 0, nil)
	queries := []kv.Query{{Begin: makeHeadKey(0), End: makeHeadKey(3000), Limit: 400}}
	results, err := commitlog.ReadPatched(makeReadFunc(sortPairs(values), 250, func() {}), queries, o.Capture(queries, 0).Patches)
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(results[0].Pairs), 50)
}
