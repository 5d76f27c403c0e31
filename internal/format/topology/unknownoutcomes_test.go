package topology

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func TestUnknownOutcomesKeepTheLastDistinctTimestamps(t *testing.T) {
	db := memkv.New()
	for startTS := uint64(1); startTS <= maxUnknownOutcomeCount+1; startTS++ {
		require.NoError(t, RecordUnknownOutcome(t.Context(), db, startTS))
	}
	require.NoError(t, RecordUnknownOutcome(t.Context(), db, maxUnknownOutcomeCount))

	for startTS, isExpected := range map[uint64]bool{1: false, 2: true, maxUnknownOutcomeCount + 1: true, maxUnknownOutcomeCount + 2: false} {
		isUnknown, err := HasUnknownOutcome(t.Context(), db, startTS)
		require.NoError(t, err)
		require.Equal(t, isExpected, isUnknown, "start_ts %d", startTS)
	}
}
