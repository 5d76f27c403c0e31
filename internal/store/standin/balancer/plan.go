package balancer

import (
	"bytes"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

const (
	maxShardsPerNode = 128
	// shardCountLimitPerNode bounds the map. At the bound, only size splits a shard.
	// A moving hot spot leaves many small shards, so it is far above maxShardsPerNode.
	shardCountLimitPerNode = 4096
	// loadShardsPerNode is the count of equally busy shards into which a node's load is split.
	loadShardsPerNode = 6
)

// The dimensions that are balanced.
const (
	costBytes = iota
	costLoad
	costDimensionCount
)

// cost is what one replica adds to its node.
type cost [costDimensionCount]float64

type shardView struct {
	protocol.Shard
	keys kv.Range
	cost cost
	// statistics comes from the busiest replica, and is nil if none has reported this range.
	statistics *protocol.ShardStatistics
}

// nodeUsage counts a moving replica at its target.
type nodeUsage struct {
	protocol.StorageNode
	cost                         cost
	shardCount                   int
	incomingCount, outgoingCount int
	// incomingBytes is the disk space that the running copies can take.
	incomingBytes int64
}

// plan is one round of decisions, on a mutable view of the map.
type plan struct {
	*Balancer
	now       time.Time
	next      *protocol.ClusterMap
	shards    []*shardView
	usage     map[protocol.NodeID]*nodeUsage
	totalCost cost
	isChanged bool
}

func (b *Balancer) newPlan(clusterMap *protocol.ClusterMap, now time.Time) *plan {
	p := &plan{Balancer: b, now: now, next: clusterMap.Clone(), usage: map[protocol.NodeID]*nodeUsage{}}
	for _, node := range clusterMap.Nodes {
		p.usage[node.ID] = &nodeUsage{StorageNode: node}
	}
	for index, shard := range clusterMap.Shards {
		view := b.newShardView(shard, clusterMap.GetShardRange(index), now)
		p.shards = append(p.shards, view)
		for _, id := range shard.Replicas {
			p.usage[id].shardCount++
			p.usage[id].addCost(view.cost, 1)
		}
		for dimension, value := range view.cost {
			p.totalCost[dimension] += value * protocol.ReplicaCount
		}
		if shard.Move.Target != 0 {
			p.accountMove(view)
		}
	}
	return p
}

func (u *nodeUsage) addCost(added cost, factor float64) {
	for dimension, value := range added {
		u.cost[dimension] += factor * value
	}
}

func (b *Balancer) newShardView(shard protocol.Shard, keys kv.Range, now time.Time) *shardView {
	view := &shardView{Shard: shard, keys: keys}
	var readLoad, writeLoad float64
	for _, id := range shard.Replicas {
		if !b.IsLive(id, now) {
			continue
		}
		statistics, isReported := b.nodes[id].shards[string(keys.Begin)]
		if !isReported || !bytes.Equal(statistics.Keys.End, keys.End) {
			continue
		}
		if view.statistics == nil || statistics.ReadLoad > view.statistics.ReadLoad {
			view.statistics = &statistics
		}
		readLoad, writeLoad = readLoad+statistics.ReadLoad, max(writeLoad, statistics.WriteLoad)
		view.cost[costBytes] = max(view.cost[costBytes], float64(statistics.Bytes))
	}
	view.cost[costLoad] = writeLoad + readLoad/protocol.ReplicaCount
	return view
}

// Plan returns the next map, or nil if nothing should change.
func (b *Balancer) Plan(clusterMap *protocol.ClusterMap, now time.Time) *protocol.ClusterMap {
	p := b.newPlan(clusterMap, now)
	if len(p.shards) == 0 {
		p.createFirstShard()
	} else {
		p.removeLostNodes()
		for _, shard := range p.shards {
			p.repairShard(shard)
		}
		p.drainFullNodes()
		p.balanceNodes()
		for _, shard := range p.shards {
			p.advanceMove(shard)
		}
		p.splitAndMergeShards()
	}
	if !p.isChanged {
		return nil
	}
	p.next.Shards = p.next.Shards[:0]
	for _, shard := range p.shards {
		p.next.Shards = append(p.next.Shards, shard.Shard)
	}
	return p.next
}

func (p *plan) createFirstShard() {
	shard := &shardView{}
	for replica := range shard.Replicas {
		if shard.Replicas[replica] = p.chooseTarget(shard, 0, costBytes); shard.Replicas[replica] == 0 {
			return
		}
	}
	p.shards, p.next.MinWriteEpoch, p.isChanged = []*shardView{shard}, p.next.Epoch, true
}

// removeLostNodes removes the nodes that have stopped reporting and hold no shard.
func (p *plan) removeLostNodes() {
	count := len(p.next.Nodes)
	p.next.Nodes = slices.DeleteFunc(p.next.Nodes, func(node protocol.StorageNode) bool {
		usage := p.usage[node.ID]
		return usage.shardCount == 0 && usage.incomingCount == 0 && p.isLost(node.ID, p.now)
	})
	p.isChanged = p.isChanged || len(p.next.Nodes) != count
}

func (p *plan) getShardLimits() cost {
	nodeCount := float64(len(p.next.Nodes))
	return cost{
		costBytes: max(float64(p.config.ShardBytes), p.totalCost[costBytes]/nodeCount/maxShardsPerNode),
		costLoad:  max(p.config.ShardLoad, p.totalCost[costLoad]/nodeCount/loadShardsPerNode),
	}
}

// splitAndMergeShards copies no data: both sides keep their replicas.
func (p *plan) splitAndMergeShards() {
	limits := p.getShardLimits()
	maySplitByLoad := len(p.shards) < shardCountLimitPerNode*len(p.next.Nodes)
	var shards []*shardView
	for _, shard := range p.shards {
		if last := len(shards) - 1; last >= 0 && canMerge(shards[last], shard, limits) {
			shards[last].statistics, p.isChanged = nil, true
			continue
		}
		shards = append(shards, shard)
		var splitKey []byte
		switch {
		case shard.statistics == nil:
		case shard.cost[costBytes] > limits[costBytes]:
			splitKey = shard.statistics.SizeMedian
		case shard.cost[costLoad] > limits[costLoad] && maySplitByLoad:
			splitKey = shard.statistics.LoadMedian
		}
		if shard.keys.Contains(splitKey) && !bytes.Equal(splitKey, shard.Begin) {
			upper := &shardView{Shard: shard.Shard}
			upper.Begin = splitKey
			shards, p.isChanged = append(shards, upper), true
		}
	}
	p.shards = shards
}

func canMerge(lower, upper *shardView, limits cost) bool {
	return lower.statistics != nil && upper.statistics != nil &&
		lower.Move.Target == 0 && upper.Move.Target == 0 && lower.GetTeam() == upper.GetTeam() &&
		lower.cost[costBytes]+upper.cost[costBytes] < limits[costBytes]/3 &&
		lower.cost[costLoad]+upper.cost[costLoad] < limits[costLoad]/4
}
