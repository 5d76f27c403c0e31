package trace

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

type fixedSafePointCluster struct{ Cluster }

func (fixedSafePointCluster) getSafePoint(context.Context) (uint64, error) {
	return 10_000 << logicalBits, nil
}

func TestSectionsAboveTheSafePointHaveDifferentStartTimestamps(t *testing.T) {
	r := &run{Replayer: NewReplayer(fixedSafePointCluster{}, Options{})}
	isUsed := map[uint64]bool{}
	var violation error
	for index := range uint64(logicalSlotCount + 1) {
		logicalOffset, err := r.allocateLogicalOffset(t.Context())
		require.NoError(t, err)
		startMS, err := r.choosePastStart(t.Context(), index)
		require.NoError(t, err)
		startTS := startMS<<logicalBits + logicalOffset
		if isUsed[startTS] {
			violation = fmt.Errorf("section %d reuses start_ts %d", index, startTS)
		}
		isUsed[startTS] = true
	}
	knownbug.Expect(t, "replay can reuse a start_ts", violation)
}
