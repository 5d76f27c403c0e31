package sentinel

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func commit(t *testing.T, db kv.DB, mutations []kv.Mutation) kv.Version {
	version, err := db.GetReadVersion(t.Context(), kv.PriorityDefault)
	require.NoError(t, err)
	version, err = db.Commit(t.Context(), &kv.Commit{ReadVersion: version, Mutations: mutations})
	require.NoError(t, err)
	return version
}

// The expected store has an empty value for each lost record with a sentinel.
func TestReadReturnsLostRecordsWithEmptyValues(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawKey := func() []byte { return []byte{'l', byte(random.IntN(30))} }
		var actual, expected []kv.Mutation
		for index := range byte(30) {
			record := kv.Mutation{Key: []byte{'l', index}, Value: make([]byte, 1+random.IntN(20))}
			written := AppendMutations([]kv.Mutation{record}, random.IntN(3) > 0)
			require.LessOrEqual(t, (&kv.Commit{Mutations: written[1:]}).Size(), CountBytes(record))
			switch choice := random.IntN(4); {
			case choice == 0:
				actual = append(append(actual, written...), AppendMutations([]kv.Mutation{{Type: kv.Clear, Key: record.Key}}, false)...)
			case choice == 1 && len(written) > 1:
				actual, expected = append(actual, written[1]), append(expected, kv.Mutation{Key: record.Key, Value: []byte{}})
			default:
				actual, expected = append(actual, written...), append(expected, record)
			}
		}
		removal := kv.Mutation{Type: kv.ClearRange, Key: []byte{'l', 25}, Value: []byte{'m'}}
		actualDB, expectedDB := memkv.New(), memkv.New()
		actualVersion := commit(t, actualDB, append(actual, AppendMutations([]kv.Mutation{removal}, false)...))
		expectedVersion := commit(t, expectedDB, append(expected, removal))
		read := func(queries []kv.Query) ([]kv.Result, error) {
			return actualDB.Read(t.Context(), actualVersion, queries)
		}
		for range 30 {
			query := kv.Query{Begin: drawKey(), End: drawKey(), Limit: random.IntN(5), ByteLimit: 8 * random.IntN(4), Reverse: random.IntN(2) == 0}
			if query.Begin[1] > query.End[1] {
				query = kv.Query{Begin: query.Begin}
			}
			expectedPairs, err := kv.ReadRange(t.Context(), expectedDB, expectedVersion, query)
			require.NoError(t, err)
			var actualPairs []kv.Pair
			for hasNext := true; hasNext; {
				results, err := Read(read, []kv.Query{{Begin: []byte("h")}, query})
				require.NoError(t, err)
				require.Len(t, results, 2)
				actualPairs = append(actualPairs, results[1].Pairs...)
				query, hasNext = query.Resume(results[1])
			}
			require.Equal(t, fmt.Sprint(expectedPairs), fmt.Sprint(actualPairs), "seed %d", seed)
		}
	}
}
