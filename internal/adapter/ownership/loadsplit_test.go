package ownership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// buildAscendingSamples interleaves the ascending keys of sequenceCount writers.
func buildAscendingSamples(sequenceCount int) [][]byte {
	samples := make([][]byte, maxSampleCount)
	for index := range samples {
		samples[index] = fmt.Appendf(nil, "%02d/%06d", index%sequenceCount, index)
	}
	return samples
}

func TestSplitByLoadDividesOnlyBetweenAscendingSequences(t *testing.T) {
	keys, _ := chooseQuantileKeys(buildAscendingSamples(1), 0.5, 1)
	require.Empty(t, keys)

	keys, fractions := chooseQuantileKeys(buildAscendingSamples(2), 0.3, 1)
	require.Equal(t, [][]byte{[]byte("01/000001")}, keys)
	require.Equal(t, []float64{0.5, 0.5}, fractions)

	keys, fractions = chooseQuantileKeys(buildAscendingSamples(8), 0.25, 100)
	require.Len(t, keys, 4)
	require.Equal(t, []float64{0.25, 0.25, 0.25, 0.125, 0.125}, fractions)
}
