package client

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/standin/discovery"
	"github.com/parvane/kvbridge/internal/standin/protocol"
)

func TestSlowReplicaIsAvoidedUntilItRecovers(t *testing.T) {
	route := shardRoute{replicas: [3]*storageNode{{}, {}, {}}}
	// countReads returns the reads that each replica gets at the given latencies.
	countReads := func(milliseconds ...int) (counts [3]int) {
		for range 10_000 {
			chosen := route.chooseReplica(noSharedReplica, 0)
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

func TestReadsRotateOverReplicasUnlessDiskBound(t *testing.T) {
	db, view := &DB{}, &discovery.View{Map: &protocol.ClusterMap{}}
	route := shardRoute{replicas: [3]*storageNode{{}, {}, {}}, preferredIndex: 1}
	countReads := func() (counts [3]int, switchCount int) {
		previousIndex := 0
		for range 30 * readsPerReplica {
			index := slices.Index(route.replicas[:], route.chooseReplica(db.getSharedReplicaIndex(view), 0))
			if counts[index]++; index != previousIndex {
				previousIndex, switchCount = index, switchCount+1
			}
		}
		return counts, switchCount
	}
	counts, switchCount := countReads()
	require.Equal(t, [3]int{10 * readsPerReplica, 10 * readsPerReplica, 10 * readsPerReplica}, counts)
	require.Equal(t, 30, switchCount)
	view.IsDiskBound = true
	counts, _ = countReads()
	require.Equal(t, [3]int{0, 30 * readsPerReplica, 0}, counts)
}
