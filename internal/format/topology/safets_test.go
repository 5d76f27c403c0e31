package topology

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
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

func TestReportThatExceedsAValueKeepsItsLowestSpans(t *testing.T) {
	spans := []HeldSpan{{[]byte("a"), []byte("b"), 30}, {[]byte("b"), []byte("c"), 20}, {[]byte("c"), []byte("d"), 50}, {[]byte("d"), []byte("e"), 10}}
	limits := kv.Limits{ValueBytes: safeTSReportBytes + 2*len(spans[0].appendTo(nil))}
	data := NewSafeTSReport(limits, 1, 50, slices.Clone(spans)).encode()
	require.Len(t, data, limits.ValueBytes)
	report, err := decodeSafeTSReport(data)
	require.NoError(t, err)
	records := SafeTSRecords{Reports: map[uint64]SafeTSReport{0: report}}
	for index, expected := range []uint64{30, 20, 30, 10} {
		require.Equal(t, expected, records.GetSafeTS(&Region{StartKey: spans[index].StartKey, EndKey: spans[index].EndKey}))
	}
	require.EqualValues(t, 10, records.GetSafeTS(&Region{}))
}

func FuzzDecodeSafeTSReport(f *testing.F) {
	f.Add(SafeTSReport{Sequence: 7, SafeTS: 1 << 58}.encode())
	f.Add(SafeTSReport{SafeTS: 1, OtherSafeTS: 2, Held: []HeldSpan{{StartKey: []byte("a"), SafeTS: 1}}}.encode())
	f.Add([]byte{safeTSFormatVersion})
	f.Fuzz(func(t *testing.T, data []byte) {
		if report, err := decodeSafeTSReport(data); err == nil {
			again, err := decodeSafeTSReport(report.encode())
			require.NoError(t, err)
			require.Equal(t, report, again)
		} else {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}
