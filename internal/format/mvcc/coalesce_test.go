package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// sortedStore answers queries from ascending pairs, with at most maxPagePairs for each.
type sortedStore struct {
	pairs                    []kv.Pair
	maxPagePairs, queryCount int
}

func (s *sortedStore) ReadStore(queries []kv.Query) ([]kv.Result, error) {
	s.queryCount += len(queries)
	results := make([]kv.Result, len(queries))
	for index, query := range queries {
		keys, result := kv.Range{Begin: query.Begin, End: getQueryEnd(query)}, &results[index]
		for _, pair := range s.pairs {
			if !keys.Contains(pair.Key) {
				continue
			} else if result.More = len(result.Pairs) == s.maxPagePairs || query.Limit > 0 && len(result.Pairs) == query.Limit; result.More {
				break
			}
			result.Pairs = append(result.Pairs, pair)
		}
	}
	return results, nil
}

func TestCoalescedReadEqualsSeparateQueriesAndNeedsFewForDenseKeys(t *testing.T) {
	const keyCount = 400
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		store, stride := &sortedStore{maxPagePairs: 100 + random.IntN(400)}, []int{1, 3, 12}[seed%3]
		var queries []kv.Query
		for table := range 3 {
			for keyIndex := range keyCount {
				state := KeyState{Key: fmt.Appendf(nil, "key%04d", keyIndex)}
				makeKey := func(ts uint64) []byte { return archivePointer{ts, Generation(table)}.makeKey(state.Key) }
				query := kv.Query{Begin: makeKey(2)}
				if table == 2 {
					makeKey, query = func(ts uint64) []byte { return makeHistoryKey(state.Key, ts) }, state.makeHistoryQuery(2, 4, 1+random.IntN(3))
				}
				for ts := uint64(4); ts > 0; ts-- {
					if random.IntN(2) == 0 {
						store.pairs = append(store.pairs, kv.Pair{Key: makeKey(ts)})
					}
				}
				if keyIndex%stride == 0 {
					queries = append(queries, query)
				}
			}
		}
		random.Shuffle(len(queries), func(a, b int) { queries[a], queries[b] = queries[b], queries[a] })
		actual, err := readCoalesced(store, queries)
		require.NoError(t, err)
		if stride == 1 {
			require.Less(t, store.queryCount, len(queries)/8, "seed %d", seed)
		}
		expected, _ := store.ReadStore(queries)
		require.Equal(t, fmt.Sprint(expected), fmt.Sprint(actual), "seed %d", seed)
	}
}
