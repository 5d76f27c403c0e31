package balancer

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

const (
	cellCount = 4096
	cellBytes = 1 << 20
)

// simulation is a cluster whose moves take one round. Key i holds cellBytes while i is below filledCount.
type simulation struct {
	t           *testing.T
	balancer    *Balancer
	clusterMap  *protocol.ClusterMap
	now         time.Time
	filledCount int
	cellLoad    [cellCount]float64
	isDown      map[protocol.NodeID]bool
	lags        [32]kv.Version
	missing     map[protocol.NodeID][]kv.Range
	// capacityBytes is 0 for a node that reports no disk space.
	capacityBytes [32]int64
}

func newSimulation(t *testing.T, nodeCount, domainCount int) *simulation {
	s := &simulation{t: t, clusterMap: &protocol.ClusterMap{}, isDown: map[protocol.NodeID]bool{}, missing: map[protocol.NodeID][]kv.Range{}}
	s.balancer = New(Config{ShardBytes: 64 * cellBytes}, s.now)
	for index := range nodeCount {
		_, s.clusterMap = s.balancer.Register(s.clusterMap, protocol.StorageNode{Address: fmt.Sprint(index), FailureDomain: fmt.Sprint(index % domainCount)})
	}
	return s
}

func encodeCell(cell int) []byte { return binary.BigEndian.AppendUint16(nil, uint16(cell)) }

func (s *simulation) measureShard(keys kv.Range) protocol.ShardStatistics {
	statistics := protocol.ShardStatistics{Keys: keys}
	var filled, busy []int
	for cell := range s.filledCount {
		if keys.Contains(encodeCell(cell)) {
			filled = append(filled, cell)
			if statistics.WriteLoad += s.cellLoad[cell]; s.cellLoad[cell] > 0 {
				busy = append(busy, cell)
			}
		}
	}
	if statistics.Bytes = int64(len(filled)) * cellBytes; len(filled) > 1 {
		statistics.SizeMedian = encodeCell(filled[len(filled)/2])
	}
	if len(busy) > 1 {
		statistics.LoadMedian = encodeCell(busy[len(busy)/2])
	}
	return statistics
}

// runRound reports whether the map changed, and checks that no domain has two replicas of a shard.
func (s *simulation) runRound() bool {
	s.now = s.now.Add(time.Second)
	shards := map[protocol.NodeID][]protocol.ShardStatistics{}
	for index, shard := range s.clusterMap.Shards {
		statistics, domains := s.measureShard(s.clusterMap.GetShardRange(index)), map[string]bool{}
		for _, id := range shard.Replicas {
			shards[id], domains[s.clusterMap.FindNode(id).FailureDomain] = append(shards[id], statistics), true
		}
		require.Len(s.t, domains, protocol.ReplicaCount)
	}
	for _, node := range s.clusterMap.Nodes {
		if !s.isDown[node.ID] {
			s.balancer.RecordReport(node.ID, protocol.Report{
				DurableIndex: 100 * uint64(node.ID), DurableEpoch: s.clusterMap.Epoch, Shards: shards[node.ID], Missing: s.missing[node.ID],
				Disk: s.measureDisk(node.ID, shards[node.ID]),
			}, s.lags[node.ID], s.now)
		}
	}
	next := s.balancer.Plan(s.clusterMap, s.now)
	if next != nil {
		s.clusterMap = next
	}
	return next != nil
}

func (s *simulation) runUntilStable() protocol.Status {
	for round := 0; s.runRound(); round++ {
		require.Less(s.t, round, 300, "the balancer does not converge")
	}
	var status protocol.Status
	s.balancer.FillStatus(s.clusterMap, &status, s.now)
	return status
}

func TestNoShardExistsWithoutThreeFailureDomains(t *testing.T) {
	require.Zero(t, newSimulation(t, 6, 2).runUntilStable().ShardCount)
}

func TestBytesSpreadOverNodesAndSurviveLoss(t *testing.T) {
	s := newSimulation(t, 16, 8)
	s.filledCount = cellCount
	for _, node := range s.runUntilStable().StorageNodes {
		require.InEpsilon(t, 3*cellCount*cellBytes/16, node.Bytes, imbalanceRatio)
	}
	s.isDown[5], s.now = true, s.now.Add(DefaultRepairDelay)
	require.Zero(t, s.runUntilStable().DegradedShardCount)
	require.Nil(t, s.clusterMap.FindNode(5))
}

func TestRisingKeysOfSeveralWritersSpreadOverNodes(t *testing.T) {
	s := newSimulation(t, 12, 12)
	s.filledCount = cellCount
	s.runUntilStable()
	// All 24 tails start in one shard.
	for tail := range 24 {
		s.cellLoad[cellCount-1-tail] = 5000
	}
	for _, node := range s.runUntilStable().StorageNodes {
		require.Less(t, node.Load, 1.5*3*24*5000/12)
	}
}

func TestSourceStaysUntilTargetHasShardOnDisk(t *testing.T) {
	s := newSimulation(t, 4, 4)
	s.runUntilStable()
	s.missing[4] = []kv.Range{kv.KeyRange([]byte("a"))}
	var err error
	s.clusterMap, err = s.balancer.Exclude(s.clusterMap, protocol.ExcludeRequest{Address: "0", IsExcluded: true})
	require.NoError(t, err)
	require.Equal(t, 1, s.runUntilStable().MovingShardCount)
	require.Equal(t, s.clusterMap.Shards[0].Move.Epoch, s.clusterMap.MinWriteEpoch)
	s.missing[4] = nil
	s.runUntilStable()
	require.False(t, slices.Contains(s.clusterMap.Shards[0].Replicas[:], 1))
}

func TestMoveToLaggingNodeIsCancelledAndRedirected(t *testing.T) {
	s := newSimulation(t, 5, 5)
	s.runUntilStable()
	s.missing[4] = []kv.Range{kv.PrefixRange(nil)}
	var err error
	s.clusterMap, err = s.balancer.Exclude(s.clusterMap, protocol.ExcludeRequest{Address: "0", IsExcluded: true})
	require.NoError(t, err)
	s.runUntilStable()
	require.EqualValues(t, 4, s.clusterMap.Shards[0].Move.Target)
	s.lags[4] = 25 * kv.VersionsPerSecond
	s.runUntilStable()
	require.Equal(t, protocol.Team{0, 2, 3, 5}, s.clusterMap.Shards[0].GetTeam())
}

func TestNodeWithIncompleteShardsIsRelieved(t *testing.T) {
	s := newSimulation(t, 6, 6)
	s.filledCount, s.missing[1] = cellCount, []kv.Range{kv.PrefixRange(nil)}
	require.Less(t, s.runUntilStable().StorageNodes[0].Bytes, int64(cellCount*cellBytes*3/4))
}

func TestColdShardsAreNotMovedToOffsetOneHotKey(t *testing.T) {
	s := newSimulation(t, 8, 8)
	s.filledCount = cellCount
	s.runUntilStable()
	for cell := range s.cellLoad {
		s.cellLoad[cell] = 2
	}
	s.cellLoad[100] = 300_000
	for range 30 {
		s.runRound()
		for index, shard := range s.clusterMap.Shards {
			require.True(t, shard.Move.Target == 0 || s.clusterMap.GetShardRange(index).Contains(encodeCell(100)), "shard %d is moved", index)
		}
	}
}

func TestTruncationKeepsTwoCompleteReplicas(t *testing.T) {
	s := newSimulation(t, 3, 3)
	s.runUntilStable()
	require.EqualValues(t, 100, s.balancer.GetTruncationIndex(s.clusterMap, false, s.now))
	require.EqualValues(t, 200, s.balancer.GetTruncationIndex(s.clusterMap, true, s.now))
	s.missing[3] = []kv.Range{kv.KeyRange([]byte("a"))}
	s.runRound()
	require.EqualValues(t, 100, s.balancer.GetTruncationIndex(s.clusterMap, true, s.now))
	require.Zero(t, New(Config{}, s.now).GetTruncationIndex(s.clusterMap, true, s.now), "a new leader has heard from nobody")
}

// startMoveToFourthNode excludes node 1. Node 4 does not complete its copy.
func (s *simulation) startMoveToFourthNode() {
	s.runUntilStable()
	s.missing[4] = []kv.Range{kv.PrefixRange(nil)}
	s.excludeNode("0")
	require.EqualValues(s.t, 4, s.clusterMap.Shards[0].Move.Target)
}

func (s *simulation) excludeNode(address string) {
	var err error
	s.clusterMap, err = s.balancer.Exclude(s.clusterMap, protocol.ExcludeRequest{Address: address, IsExcluded: true})
	require.NoError(s.t, err)
	s.runUntilStable()
}

func TestMoveToExcludedNodeIsRedirected(t *testing.T) {
	s := newSimulation(t, 5, 5)
	s.startMoveToFourthNode()
	s.excludeNode("3")
	require.Equal(t, protocol.Team{0, 2, 3, 5}, s.clusterMap.Shards[0].GetTeam())
}

func TestSourceStaysWhileAnotherReplicaIsBehindRetainedLog(t *testing.T) {
	s := newSimulation(t, 4, 4)
	s.startMoveToFourthNode()
	s.balancer.RecordTruncation(250)
	s.missing[4] = nil
	require.Equal(t, 1, s.runUntilStable().MovingShardCount, "node 2 has flushed only through index 200")
}

func TestFullLogIsRetainedForTargetOfMove(t *testing.T) {
	s := newSimulation(t, 4, 4)
	s.startMoveToFourthNode()
	s.balancer.RecordReport(4, protocol.Report{DurableIndex: 150}, 0, s.now)
	require.EqualValues(t, 150, s.balancer.GetTruncationIndex(s.clusterMap, true, s.now))
}

func TestFullLogIsNotRetainedForStoppedTarget(t *testing.T) {
	s := newSimulation(t, 4, 4)
	s.startMoveToFourthNode()
	report := protocol.Report{DurableIndex: 50, DurableEpoch: s.clusterMap.Epoch}
	s.balancer.RecordReport(4, report, 0, s.now.Add(-liveTimeout))
	require.EqualValues(t, 50, s.balancer.GetTruncationIndex(s.clusterMap, false, s.now))
	require.EqualValues(t, 200, s.balancer.GetTruncationIndex(s.clusterMap, true, s.now))

	s.balancer.RecordTruncation(200)
	s.balancer.RecordReport(4, report, 0, s.now)
	require.Nil(t, s.balancer.Plan(s.clusterMap, s.now), "the source stays while the target is behind the retained log")
	s.missing[4] = nil
	require.Zero(t, s.runUntilStable().MovingShardCount)
}
