package topology

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestClusterSafeTSNeverDecreases(t *testing.T) {
	db := memkv.New()
	for _, step := range []struct{ raisedTo, expected uint64 }{{0, 0}, {20, 20}, {10, 20}, {30, 30}} {
		require.NoError(t, RaiseClusterSafeTS(t.Context(), db, step.raisedTo))
		safeTS, err := ReadClusterSafeTS(t.Context(), db)
		require.NoError(t, err)
		require.Equal(t, step.expected, safeTS)
	}
}

func FuzzDecodeSafeTSReport(f *testing.F) {
	f.Add(SafeTSReport{Sequence: 7, SafeTS: 1 << 58}.encode())
	f.Add([]byte{safeTSFormatVersion})
	f.Fuzz(func(t *testing.T, data []byte) {
		if report, err := decodeSafeTSReport(data); err == nil {
			require.Equal(t, data, report.encode())
		} else {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}
