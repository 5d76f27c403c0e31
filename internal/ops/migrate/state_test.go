package migrate

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/format/mvcc"
)

func containsKey(spans []mvcc.Span, key []byte) bool {
	return slices.ContainsFunc(spans, func(span mvcc.Span) bool { return span.Contains(key) })
}

func TestSpanSetAndItsGapsPartitionTheKeys(t *testing.T) {
	bounds := [][]byte{nil, {1}, {1, 0}, {2}, {3}, {4}, {255}, nil}
	for seed := range uint64(100) {
		var set spanSet
		order := rand.New(rand.NewPCG(seed, 0)).Perm(len(bounds) - 1)
		for step, added := range order {
			set = set.add(mvcc.Span{Start: bounds[added], End: bounds[added+1]})
			require.True(t, set.isValid(), "seed %d", seed)
			for index, key := range bounds[:len(order)] {
				isAdded := slices.Contains(order[:step+1], index)
				require.Equal(t, isAdded, containsKey(set, key), "seed %d", seed)
				require.Equal(t, !isAdded, containsKey(set.listGaps(), key), "seed %d", seed)
			}
		}
	}
}

func TestSpanSetIsTheUnionOfOverlappingSpans(t *testing.T) {
	bounds := [][]byte{nil, {1}, {1, 0}, {2}, {3}, {4}, {255}, nil}
	for seed := range uint64(500) {
		var set spanSet
		var added []mvcc.Span
		for random := rand.New(rand.NewPCG(seed, 0)); len(added) < 4; {
			start := random.IntN(len(bounds) - 1)
			span := mvcc.Span{Start: bounds[start], End: bounds[min(start+1+random.IntN(3), len(bounds)-1)]}
			set, added = set.add(span), append(added, span)
			require.True(t, set.isValid(), "seed %d", seed)
			for _, key := range bounds {
				require.Equal(t, containsKey(added, key), containsKey(set, key), "seed %d", seed)
			}
		}
	}
}

func FuzzDecodeState(f *testing.F) {
	_, err := decodeState([]byte(`{"version": 2}`))
	require.ErrorContains(f, err, "version is 2")
	f.Add([]byte(`{"version": 1, "copied": [{"End": "YQ=="}, {"Start": "Yg=="}]}`), []byte("a"))
	f.Add([]byte(`{"version": 1, "copied": [{"Start": "Yg=="}, {"End": "Yg=="}]}`), []byte("a"))
	f.Fuzz(func(t *testing.T, encoded, key []byte) {
		if decoded, err := decodeState(encoded); err == nil {
			require.NotEqual(t, containsKey(decoded.Copied, key), containsKey(decoded.Copied.listGaps(), key))
		}
	})
}
