package rangechange_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/rangechange"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

func TestCompletedFlashbackReplacesTheRecordsOfItsInterruptedAttempts(t *testing.T) {
	t.Parallel()
	now := uint64(100)
	recorder := &rangechange.Recorder{DB: testcluster.Start(t, testcluster.Options{AdapterCount: 1}).DB, GetTimestamp: func(context.Context) (uint64, error) {
		now++
		return now, nil
	}}
	runAttempt := func(endKey string, commitTS uint64, result error) {
		span := mvcc.Span{Start: []byte("a"), End: []byte(endKey)}
		require.ErrorIs(t, recorder.RunRangeChange(t.Context(), span, commitTS, func(context.Context) error { return result }), result)
	}
	readRecords := func(minEndTS uint64) []topology.RangeChange {
		records, err := topology.ReadRangeChanges(t.Context(), recorder.DB, minEndTS)
		require.NoError(t, err)
		return records
	}
	runAttempt("c", 7, context.Canceled)
	runAttempt("b", 8, context.Canceled)
	runAttempt("b", 0, context.Canceled)
	unrelated := readRecords(now + 1)
	require.Len(t, unrelated, 3)
	runAttempt("b", 7, context.Canceled)
	runAttempt("b", 7, nil)
	require.Equal(t, unrelated, readRecords(now+1))
	require.Len(t, readRecords(now), 4)

	runAttempt("b", 9, context.Canceled)
	recorder.CompleteFlashback(t.Context(), mvcc.Span{Start: []byte("a"), End: []byte("b")}, 9)
	require.Equal(t, unrelated, readRecords(now+1))
	require.Len(t, readRecords(now), 4)

	longKey := strings.Repeat("b", 2048)
	// This span has the same stored bounds as the next one.
	runAttempt(longKey+"b", 10, context.Canceled)
	unrelated = readRecords(now + 1)
	runAttempt(longKey, 10, context.Canceled)
	runAttempt(longKey, 10, nil)
	require.Equal(t, unrelated, readRecords(now+1))
}
