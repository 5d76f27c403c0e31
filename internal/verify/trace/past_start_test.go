package trace

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

type fixedSafePointCluster struct {
	Cluster
	sectionCount uint64
}

func (c *fixedSafePointCluster) countSection(context.Context) (uint64, error) {
	c.sectionCount++
	return c.sectionCount, nil
}

func (*fixedSafePointCluster) getSafePoint(context.Context) (uint64, error) {
	return 10_000 << logicalBits, nil
}

func TestSectionsAboveTheSafePointHaveDifferentStartTimestamps(t *testing.T) {
	r := &run{Replayer: NewReplayer(&fixedSafePointCluster{}, Options{})}
	isUsed := map[uint64]bool{}
	for index := range uint64(logicalSlotCount * physicalSlotCount) {
		logicalOffset, err := r.allocateLogicalOffset(t.Context())
		require.NoError(t, err)
		startMS, err := r.choosePastStart(t.Context(), index)
		require.NoError(t, err)
		startTS := startMS<<logicalBits + logicalOffset
		require.False(t, isUsed[startTS], "section %d reuses start_ts %d", index, startTS)
		isUsed[startTS] = true
	}
}
