package balancer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

const reservedBytes = 100 * cellBytes

// measureDisk fails the test if the shards do not fit on the node.
func (s *simulation) measureDisk(id protocol.NodeID, shards []protocol.ShardStatistics) protocol.Disk {
	if s.capacityBytes[id] == 0 {
		return protocol.Disk{}
	}
	disk := protocol.Disk{ReservedBytes: reservedBytes}
	for _, shard := range shards {
		disk.UsedBytes += shard.Bytes
	}
	disk.FreeBytes = s.capacityBytes[id] - disk.UsedBytes
	require.Positive(s.t, disk.FreeBytes, "the disk of node %d is full", id)
	return disk
}

func TestBalancingLeavesSpaceOnSmallDisk(t *testing.T) {
	s := newSimulation(t, 6, 6)
	s.filledCount, s.capacityBytes[6] = cellCount, 1000*cellBytes
	for range 20 {
		s.runRound()
	}
	node := s.runUntilStable().StorageNodes[5]
	require.Positive(t, node.Bytes)
	require.False(t, node.Disk.IsBelow(protocol.DiskReceiveRatio))
}

func TestRepairStopsBeforeDisksAreFullAndResumesOnNewNode(t *testing.T) {
	s := newSimulation(t, 4, 4)
	s.filledCount = cellCount
	for _, node := range s.runUntilStable().StorageNodes {
		s.capacityBytes[node.ID] = node.Bytes + 6*reservedBytes
	}
	s.isDown[4], s.now = true, s.now.Add(DefaultRepairDelay)
	require.Positive(t, s.runUntilStable().DegradedShardCount)
	_, isLimited := s.balancer.GetWritableBytes(s.clusterMap, s.now)
	require.False(t, isLimited)

	_, s.clusterMap = s.balancer.Register(s.clusterMap, protocol.StorageNode{Address: "new", FailureDomain: "new"})
	require.Zero(t, s.runUntilStable().DegradedShardCount)
}

func TestNodeWithLittleSpaceLimitsWritesUntilItIsDrained(t *testing.T) {
	s := newSimulation(t, 4, 4)
	s.filledCount = cellCount
	s.capacityBytes[1] = s.runUntilStable().StorageNodes[0].Bytes + reservedBytes + cellBytes
	s.runRound()
	writableBytes, isLimited := s.balancer.GetWritableBytes(s.clusterMap, s.now)
	require.True(t, isLimited)
	require.EqualValues(t, cellBytes, writableBytes)
	_, isLimited = s.balancer.GetWritableBytes(s.clusterMap, s.now.Add(liveTimeout))
	require.False(t, isLimited, "a stopped node limits nothing")

	disk := s.runUntilStable().StorageNodes[0].Disk
	require.False(t, disk.IsBelow(protocol.DiskDrainRatio))
	require.Less(t, disk.FreeBytes, int64(5*reservedBytes), "the drain stops")
}

func TestMoveIsRedirectedWhenItsTargetFills(t *testing.T) {
	s := newSimulation(t, 5, 5)
	s.runUntilStable()
	s.missing[4] = []kv.Range{kv.PrefixRange(nil)}
	s.isDown[1], s.now = true, s.now.Add(DefaultRepairDelay)
	s.runUntilStable()
	require.EqualValues(t, 4, s.clusterMap.Shards[0].Move.Target)
	s.capacityBytes[4] = reservedBytes
	s.runUntilStable()
	require.Equal(t, protocol.Team{0, 2, 3, 5}, s.clusterMap.Shards[0].GetTeam())
	_, isLimited := s.balancer.GetWritableBytes(s.clusterMap, s.now)
	require.False(t, isLimited, "a node without shards limits nothing")
}

// The new node can take each shard once, which lifts the limit only if each old node gives up a third.
func TestAddedNodeRelievesAllFullNodesEqually(t *testing.T) {
	s := newSimulation(t, 3, 3)
	s.balancer.config.ShardBytes, s.filledCount = 8*cellBytes, 384
	for _, node := range s.runUntilStable().StorageNodes {
		s.capacityBytes[node.ID] = node.Bytes + reservedBytes - cellBytes
	}
	_, s.clusterMap = s.balancer.Register(s.clusterMap, protocol.StorageNode{Address: "new", FailureDomain: "new"})
	for range 200 {
		// The copies end one at a time.
		s.missing[4] = nil
		for index, shard := range s.clusterMap.Shards {
			if shard.Move.Target != 0 {
				s.missing[4] = append(s.missing[4], s.clusterMap.GetShardRange(index))
			}
		}
		s.missing[4] = s.missing[4][min(len(s.missing[4]), 1):]
		s.runRound()
	}
	for _, node := range s.runUntilStable().StorageNodes[:3] {
		require.False(t, node.Disk.IsBelow(protocol.DiskThrottleRatio), "node %d has %d free bytes", node.ID, node.Disk.FreeBytes)
	}
}
