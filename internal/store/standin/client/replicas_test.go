package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowReplicaIsAvoidedUntilItRecovers(t *testing.T) {
	route := shardRoute{replicas: [3]*storageNode{{}, {}, {}}}
	// countReads returns the reads that each replica gets at the given latencies.
	countReads := func(milliseconds ...int) (counts [3]int) {
		for range 10_000 {
			chosen := route.chooseReplica(0)
			for index, node := range route.replicas {
				if node == chosen {
					node.observeLatency(time.Duration(milliseconds[index]) * time.Millisecond)
					counts[index]++
				}
			}
		}
		return counts
	}
	require.Equal(t, [3]int{10_000, 0, 0}, countReads(4, 1, 1), "a difference within the margin keeps the cache affinity")
	require.Less(t, countReads(27, 3, 3)[0], 1000)
	require.Greater(t, countReads(3, 3, 3)[0], 7000)

	route.replicas[1].isSuspect.Store(true)
	require.Zero(t, countReads(27, 1, 3)[1])
}
