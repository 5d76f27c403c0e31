package fdb

import (
	"testing"

	"github.com/stretchr/testify/require"
)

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
