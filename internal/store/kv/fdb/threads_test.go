package fdb

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

func TestLargeReadsLeaveTheFirstThreadIdle(t *testing.T) {
	loads := make(threadLoads, 2)
	for range 10 {
		loads.acquireReadThread(computeReadWeight(make([]kv.Query, 512)))
		loads.acquireReadThread(computeReadWeight([]kv.Query{{End: []byte("z"), Limit: 8192}}))
	}
	require.Zero(t, loads[0].Load())
	require.Equal(t, 0, loads.acquireThread(1))
}

func TestRequestsUseOneThreadUntilItSaturates(t *testing.T) {
	loads := make(threadLoads, 3)
	require.Equal(t, 2, loads.acquireThread(4*saturationWeight))
	for range saturationWeight {
		require.Equal(t, 0, loads.acquireThread(1))
	}
	require.Equal(t, 1, loads.acquireThread(saturationWeight-1))
	require.Equal(t, 1, loads.acquireThread(2))
	require.Equal(t, 0, loads.acquireThread(2), "all are saturated, and thread 0 has the least load")
	require.Equal(t, 1, loads.acquireThread(1))
	loads.releaseThread(0, 3)
	loads.releaseThread(1, saturationWeight)
	require.Equal(t, 0, loads.acquireThread(1))
}

func TestCommitsWaitBehindFewReadsOfAnyWeight(t *testing.T) {
	for _, threadCount := range []int{2, 8} {
		for weight := int64(1); weight <= saturationWeight; weight++ {
			loads := make(threadLoads, threadCount)
			for range 2000 {
				loads.acquireReadThread(weight)
			}
			require.LessOrEqual(t, loads[0].Load(), int64(saturationWeight), "reads of weight %d", weight)
			require.Equal(t, 0, loads.acquireThread(3), "commit beside reads of weight %d", weight)
			if weight > maxSmallReadWeight {
				require.Equal(t, 0, loads.acquireReadThread(2), "read of the fence beside reads of weight %d", weight)
			}
		}
	}
}
