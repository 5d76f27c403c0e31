package executor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGroupsWithEqualLowHashBitsAreInsertedInLinearTime(t *testing.T) {
	const groupCount = 50_000
	table, visitCount := groupTable{buckets: make([]groupBucket, 1<<16)}, 0
	for index := range fxHash(groupCount) {
		visitCount += table.fillBucket(&group{hash: index << 41})
	}
	require.LessOrEqual(t, visitCount, probeWidth*groupCount)
}
