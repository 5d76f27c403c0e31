package main

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefaultCachesFitBesideTheHeap(t *testing.T) {
	for _, cgroupMiB := range []int{512, 2000, 4096, 8192} {
		heapMiB := cgroupMiB / 4 * 3
		cacheMiB := fitCacheToHeap(1024, int64(heapMiB)*mebibyte)
		// The scan cache adds an eighth, and a tenth of the cgroup is for the C libraries.
		require.LessOrEqual(t, heapMiB+cacheMiB+cacheMiB/8, cgroupMiB*9/10)
	}
	require.Equal(t, 1024, fitCacheToHeap(1024, 6<<30))
	require.Equal(t, 1024, fitCacheToHeap(1024, math.MaxInt64))
}
