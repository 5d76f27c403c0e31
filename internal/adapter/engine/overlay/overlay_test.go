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

// drawHeadKey returns keys that differ before, at and after the end of an item's prefix, or only in trailing zeros.
func drawHeadKey(random *rand.Rand) []byte {
	key := make([]byte, []int{1, 8*prefixWordCount - 4, 8 * prefixWordCount}[random.IntN(3)])
	for range random.IntN(6) {
		key = append(key, []byte{0, 1, 0xff}[random.IntN(3)])
	}
	return mvcc.HeadKey(mvcc.Transactional, key)
}

func TestHeadsMatchSortedMap(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	var o Overlay
	expected := map[string]record{}
	for sequence := uint64(1); sequence <= 30_000; sequence++ {
		mutation := kv.Mutation{Type: kv.Set, Key: drawHeadKey(random), Value: fmt.Append(nil, sequence)}
		o.Publish(&commitlog.Entry{Sequence: sequence, Mutations: []kv.Mutation{mutation}}, 0, nil)
		expected[string(mutation.Key)] = record{Mutation: mutation, sequence: sequence}

		queries := []kv.Query{{Begin: drawHeadKey(random)}}
		// Range reads are rare enough for full batches to form.
		if random.IntN(2*maxPendingCount) == 0 {
			queries = append(queries, kv.Query{Begin: drawHeadKey(random), End: drawHeadKey(random), Reverse: random.IntN(2) == 0})
		}
		results, err := commitlog.ReadPatched(func(queries []kv.Query) ([]kv.Result, error) {
			return make([]kv.Result, len(queries)), nil
		}, queries, o.Capture(queries, 0).Patches)
		require.NoError(t, err)
		for index, query := range queries {
			require.ElementsMatch(t, listPairs(expected, query), results[index].Pairs)
		}

		if random.IntN(8*maxPendingCount) == 0 {
			floor := sequence - random.Uint64N(sequence/10+1)
			o.RemoveBelow(floor, 0)
			maps.DeleteFunc(expected, func(_ string, r record) bool { return r.sequence < floor })
			var mutations []kv.Mutation
			byteCount := 0
			for _, key := range slices.Sorted(maps.Keys(expected)) {
				mutations, byteCount = append(mutations, expected[key].Mutation), byteCount+len(key)+len(expected[key].Value)
			}
			require.Equal(t, mutations, o.ListFrom(0))
			require.Equal(t, byteCount, o.GetHeadBytes())
		}
	}
}

func listPairs(records map[string]record, query kv.Query) (pairs []kv.Pair) {
	if query.End == nil {
		if r, isFound := records[string(query.Begin)]; isFound {
			pairs = append(pairs, kv.Pair{Key: r.Key, Value: r.Value})
		}
		return pairs
	}
	for _, r := range records {
		if bytes.Compare(r.Key, query.Begin) >= 0 && bytes.Compare(r.Key, query.End) < 0 {
			pairs = append(pairs, kv.Pair{Key: r.Key, Value: r.Value})
		}
	}
	return pairs
}

func TestReleasedLockIsListedOnlyIfCheckpointTookIt(t *testing.T) {
	t.Parallel()
	set := kv.Mutation{Type: kv.Set, Key: mvcc.LockKey([]byte("a")), Value: []byte("lock")}
	release := kv.Mutation{Type: kv.Clear, Key: set.Key}
	for _, isCheckpointed := range []bool{false, true} {
		var o Overlay
		o.Publish(&commitlog.Entry{Sequence: 1, Mutations: []kv.Mutation{set}}, 0, func([]byte) bool { return true })
		var expected []kv.Mutation
		if isCheckpointed {
			require.Equal(t, []kv.Mutation{set}, o.ListFrom(0))
			expected = append(expected, release)
		}
		o.Publish(&commitlog.Entry{Sequence: 2, Mutations: []kv.Mutation{release}}, 0, func([]byte) bool { return false })
		require.Equal(t, expected, o.ListFrom(0))
		o.RemoveBelow(2, 0)
		require.Equal(t, isCheckpointed, o.HasAnyKey([]kv.Mutation{set}))
		o.RemoveBelow(3, 0)
		require.False(t, o.HasAnyKey([]kv.Mutation{set}))
		require.False(t, o.HasChangedSince(0))
	}
}
