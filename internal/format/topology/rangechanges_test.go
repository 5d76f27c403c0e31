package topology

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func FuzzRangeChangeEncoding(f *testing.F) {
	f.Add([]byte("abcdef"), []byte("abcdeg"))
	f.Add([]byte("a"), []byte("a\xff\xff\xff\xff"))
	f.Add(RangeChange{}.encode(4), []byte("\xff\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, start, end []byte) {
		if _, err := decodeRangeChange(start); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
		decoded, err := decodeRangeChange(RangeChange{1, 2, 3, start, end, nil}.encode(4))
		require.NoError(t, err)
		require.Equal(t, RangeChange{1, 2, 3, decoded.StartKey, decoded.EndKey, decoded.boundsDigest}, decoded)
		require.True(t, decoded.HasBounds(start, end))
		require.False(t, decoded.HasBounds(start, append(bytes.Clone(end), 0)))
		require.True(t, bytes.HasPrefix(start, decoded.StartKey))
		require.True(t, len(decoded.EndKey) == 0 || len(end) > 0 && bytes.Compare(end, decoded.EndKey) <= 0)
	})
}

func TestRangeChangesAreKeptUntilTheSafePoint(t *testing.T) {
	db := memkv.New()
	var changes []RangeChange
	for index := range uint64(3) {
		pending := RangeChange{StartTS: index, EndTS: 100, StartKey: []byte("a"), EndKey: []byte("b")}
		require.NoError(t, WriteRangeChange(t.Context(), db, pending))
		changes = append(changes, pending)
		changes[index].EndTS = 10 + index
		require.NoError(t, WriteRangeChange(t.Context(), db, changes[index], pending))
	}
	require.NoError(t, DeleteRangeChanges(t.Context(), db, 11))
	for minEndTS, expected := range map[uint64][]RangeChange{0: changes[1:], 12: changes[2:]} {
		actual, err := ReadRangeChanges(t.Context(), db, minEndTS)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
