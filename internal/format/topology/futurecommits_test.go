package topology

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestFutureCommitTSNeverDecreases(t *testing.T) {
	db, expected := memkv.New(), uint64(0)
	for _, minTS := range []uint64{0, 7, 3, 0, 9} {
		actual, err := RaiseFutureCommitTS(t.Context(), db, minTS)
		require.NoError(t, err)
		expected = max(expected, minTS)
		require.Equal(t, expected, actual)
	}
}

func FuzzDecodeFutureCommitTS(f *testing.F) {
	f.Add([]byte{futureCommitTSFormatVersion, 0, 0, 0, 0, 0, 0, 0, 7})
	f.Add([]byte{futureCommitTSFormatVersion})
	f.Fuzz(func(t *testing.T, data []byte) {
		if boundTS := decodeFutureCommitTS(data); boundTS != math.MaxUint64 {
			require.Equal(t, data, binary.BigEndian.AppendUint64([]byte{futureCommitTSFormatVersion}, boundTS))
		}
	})
}
