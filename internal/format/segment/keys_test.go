package segment

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/util/codec"
	"pgregory.net/rapid"

	"github.com/parvane/kvbridge/internal/store/kv"
)

func drawBytes(t *rapid.T, maxLength int) []byte {
	return rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 0, maxLength).Draw(t, "bytes")
}

func drawHistoryKey(t *rapid.T) []byte {
	key := append(bytes.Repeat([]byte{1}, rapid.SampledFrom([]int{0, 7}).Draw(t, "commonBytes")), drawBytes(t, 2)...)
	return append(codec.EncodeBytes([]byte{HistoryTable}, key), drawBytes(t, historySuffixBytes)...)
}

func TestHistorySegmentsAreInTheOrderOfAnyBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		begin, other := drawHistoryKey(t), drawHistoryKey(t)
		storeKey := append(makePrefix(ManifestTable, begin), drawBytes(t, 4)...)
		parsed, suffix, err := ParseKey(storeKey)
		require.NoError(t, err)
		require.Equal(t, storeKey, append(makePrefix(ManifestTable, parsed), suffix...))
		for _, bound := range [][]byte{begin, kv.KeyAfter(begin), other, kv.KeyAfter(other), other[:len(other)/2], begin[:len(begin)-1], {'i'}, {'w'}} {
			require.Equal(t, bytes.Compare(bound, begin) <= 0, bytes.Compare(makePrefix(ManifestTable, bound), storeKey) <= 0, "bound %x, begin %x", bound, begin)
		}
		if bytes.Compare(other, begin) < 0 {
			separator := MakeSeparator(other, begin)
			require.True(t, bytes.Compare(other, separator) < 0 && bytes.HasPrefix(begin, separator))
			parsed, _, err := ParseKey(makePrefix(RunTable, separator))
			require.NoError(t, err)
			require.Equal(t, separator, parsed)
		}
	})
}

func FuzzParseKey(f *testing.F) {
	f.Add(makePrefix(RunTable, codec.EncodeBytes([]byte{HistoryTable}, []byte("key")))[1:])
	f.Fuzz(func(t *testing.T, key []byte) {
		if begin, _, err := ParseKey(append([]byte{RunTable}, key...)); err == nil {
			require.Equal(t, key[0], begin[0])
		}
	})
}
