package topology

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

func FuzzDelayList(f *testing.F) {
	sample := DelayList{Incarnation: 3, TS: 1 << 50, Intervals: []DelayInterval{{1, 1}, {5, 9}, {1 << 63, math.MaxUint64}}}
	mutation := sample.makeMutation()
	decoded, _ := decodeDelayList(kv.Pair{Key: mutation.Key, Value: mutation.Value})
	require.Equal(f, sample, decoded)
	f.Add(mutation.Key, mutation.Value)
	f.Add(mutation.Key, mutation.Value[:len(mutation.Value)-1])
	f.Fuzz(func(t *testing.T, key, value []byte) {
		list, hasValidKey := decodeDelayList(kv.Pair{Key: key, Value: value})
		if !hasValidKey || len(list.Intervals) == 0 {
			return
		}
		mutation := list.makeMutation()
		decoded, _ := decodeDelayList(kv.Pair{Key: mutation.Key, Value: mutation.Value})
		require.Equal(t, list, decoded)
		for _, interval := range list.Intervals {
			require.True(t, list.Contains(interval.First) && list.Contains(interval.Last))
		}
	})
}
