package balancer

import (
	"cmp"
	"math"
	"slices"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

const (
	// These bound the moves to and from one node. Further ones wait.
	maxIncomingCount        = 4
	maxIncomingBalanceCount = 2
	maxOutgoingCount        = 8
	// maxTargetLag is the lag from which a node gets no further shard.
	maxTargetLag = kv.VersionsPerSecond / 2
	// minLoadShare is the fraction of the tolerance that a move for load must carry.
	// Otherwise cold shards would be copied without end to offset one hot one.
	minLoadShare = 0.1
	// imbalanceRatio is the fraction of the mean by which two nodes may differ.
	imbalanceRatio = 0.25
)

func (p *plan) accountMove(shard *shardView) {
	source, target := p.usage[shard.Move.Source], p.usage[shard.Move.Target]
	source.addCost(shard.cost, -1)
	target.addCost(shard.cost, 1)
	source.outgoingCount++
	target.incomingCount++
	target.incomingBytes += p.getCopyBytes(shard)
}

func (p *plan) startMove(shard *shardView, source, target protocol.NodeID, isPaced bool) {
	shard.Move = protocol.Move{Source: source, Target: target, Epoch: p.next.Epoch, IsPaced: isPaced}
	p.accountMove(shard)
	p.next.MinWriteEpoch, p.isChanged = p.next.Epoch, true
}

func (p *plan) countHealthyReplicas(shard *shardView, ignored protocol.NodeID) int {
	count := 0
	for _, id := range shard.Replicas {
		if id != ignored && p.IsLive(id, p.now) && p.isRecoverable(id, shard.keys) {
			count++
		}
	}
	return count
}

// advanceMove drops the source once the target has the shard on disk. A healthy
// source stays while another replica is down, unless that one is lost for good.
func (p *plan) advanceMove(shard *shardView) {
	move := shard.Move
	if move.Target == 0 {
		return
	}
	if p.isFailedTarget(move.Target) {
		shard.Move, p.isChanged = protocol.Move{}, true
		return
	}
	if !p.IsLive(move.Target, p.now) || p.nodes[move.Target].report.DurableEpoch < move.Epoch || !p.isRecoverable(move.Target, shard.keys) {
		return
	}
	source := slices.IndexFunc(shard.Replicas[:], func(id protocol.NodeID) bool {
		return p.isLost(id, p.now) && p.isDomainFree(shard, id, move.Target)
	})
	if source < 0 {
		hasLostReplica := slices.ContainsFunc(shard.Replicas[:], func(id protocol.NodeID) bool { return p.isLost(id, p.now) })
		if p.countHealthyReplicas(shard, move.Source) < protocol.ReplicaCount-1 && !hasLostReplica {
			return
		}
		source = slices.Index(shard.Replicas[:], move.Source)
	}
	shard.Replicas[source], shard.Move, p.isChanged = move.Target, protocol.Move{}, true
}

// isFailedTarget reports whether the moves to a node must be cancelled.
func (p *plan) isFailedTarget(id protocol.NodeID) bool {
	if p.isLost(id, p.now) || p.usage[id].IsExcluded || p.getDisk(id, p.now).IsBelow(protocol.DiskThrottleRatio) {
		return true
	}
	// A target that lags cannot read its copy within the version window, and the
	// shard's mutations only add to its lag.
	return p.IsLive(id, p.now) && (p.nodes[id].lag > catchUpLag || p.nodes[id].report.CopyFailureDuration > p.config.RepairDelay)
}

// isDomainFree reports whether no replica but source shares the domain of candidate.
func (p *plan) isDomainFree(shard *shardView, source, candidate protocol.NodeID) bool {
	domain := p.usage[candidate].FailureDomain
	return !slices.ContainsFunc(shard.Replicas[:], func(id protocol.NodeID) bool {
		return id != 0 && id != source && p.usage[id].FailureDomain == domain
	})
}

func (p *plan) canReceive(node *nodeUsage) bool {
	return !node.IsExcluded && node.incomingCount < maxIncomingCount && p.IsLive(node.ID, p.now) && p.nodes[node.ID].lag < maxTargetLag &&
		!p.now.Before(p.nodes[node.ID].nextMoveTime)
}

// chooseTarget returns the least used node that can replace source, or 0.
// The first shard has no source and needs no space, so that a full store opens.
func (p *plan) chooseTarget(shard *shardView, source protocol.NodeID, dimension int) protocol.NodeID {
	best, bestCost := protocol.NodeID(0), math.Inf(1)
	for _, node := range p.next.Nodes {
		usage := p.usage[node.ID]
		if usage.cost[dimension] < bestCost && p.canReceive(usage) && !shard.IsAssignedTo(node.ID) && p.isDomainFree(shard, source, node.ID) &&
			(source == 0 || p.hasSpaceFor(usage, shard)) {
			best, bestCost = node.ID, usage.cost[dimension]
		}
	}
	return best
}

// repairShard replaces a replica that is lost, excluded or in another's failure domain.
func (p *plan) repairShard(shard *shardView) {
	for _, id := range shard.Replicas {
		if shard.Move.Target == 0 && (p.isLost(id, p.now) || p.usage[id].IsExcluded || !p.isDomainFree(shard, id, id)) {
			if target := p.chooseTarget(shard, id, costBytes); target != 0 {
				p.startMove(shard, id, target, false)
			}
		}
	}
}

// balanceNodes starts at most one move from each node that is above the mean.
func (p *plan) balanceNodes() {
	// A shard without statistics would count as free and distort the totals.
	unreportedCount := 0
	for _, shard := range p.shards {
		if shard.statistics == nil {
			unreportedCount++
		}
	}
	if unreportedCount*10 > len(p.shards) {
		return
	}
	for _, dimension := range [...]int{costLoad, costBytes} {
		nodes := slices.Clone(p.next.Nodes)
		slices.SortFunc(nodes, func(first, second protocol.StorageNode) int {
			return cmp.Compare(p.usage[second.ID].cost[dimension], p.usage[first.ID].cost[dimension])
		})
		for _, node := range nodes {
			if usage := p.usage[node.ID]; p.IsLive(node.ID, p.now) && usage.outgoingCount < maxOutgoingCount && usage.cost[dimension] > p.getMeanCost(dimension) {
				p.relieveNode(node.ID, dimension)
			}
		}
	}
}

func (p *plan) getMeanCost(dimension int) float64 {
	return p.totalCost[dimension] / float64(len(p.next.Nodes))
}

// getTolerance returns the difference between two nodes that is not worth a move.
func (p *plan) getTolerance(dimension int) float64 {
	floor := cost{costBytes: float64(p.config.ShardBytes), costLoad: p.config.ShardLoad}
	return max(floor[dimension], imbalanceRatio*p.getMeanCost(dimension))
}

// getImbalanceChange returns the change in the sum of squared node costs, in
// units of the tolerance, if shard moved. Requiring a decrease prevents cycles.
func (p *plan) getImbalanceChange(shard *shardView, source, target protocol.NodeID) float64 {
	change := 0.0
	for dimension, value := range shard.cost {
		difference := p.usage[source].cost[dimension] - p.usage[target].cost[dimension]
		change += value * (value - difference) / math.Pow(p.getTolerance(dimension), 2)
	}
	return change
}

// canMove reports whether source may hand over shard for a reason other than repair.
func (p *plan) canMove(shard *shardView, source protocol.NodeID) bool {
	return shard.Move.Target == 0 && shard.IsAssignedTo(source) && p.countHealthyReplicas(shard, source) == protocol.ReplicaCount-1
}

func (p *plan) relieveNode(source protocol.NodeID, dimension int) {
	if !slices.ContainsFunc(p.next.Nodes, func(node protocol.StorageNode) bool {
		return p.usage[source].cost[dimension]-p.usage[node.ID].cost[dimension] >= p.getTolerance(dimension) && p.canReceive(p.usage[node.ID])
	}) {
		return
	}
	var bestShard *shardView
	var bestTarget protocol.NodeID
	bestChange := -1e-3
	for _, shard := range p.shards {
		if !p.canMove(shard, source) {
			continue
		}
		if dimension == costLoad && shard.cost[costLoad] < minLoadShare*p.getTolerance(costLoad) {
			continue
		}
		target := p.chooseTarget(shard, source, dimension)
		if target == 0 || p.usage[target].incomingCount >= maxIncomingBalanceCount || p.usage[source].cost[dimension]-p.usage[target].cost[dimension] < p.getTolerance(dimension) {
			continue
		}
		// A hot shard that would only make its target as busy stays where it is.
		if p.usage[target].cost[dimension]+shard.cost[dimension] > p.usage[source].cost[dimension]-p.getTolerance(dimension)/4 {
			continue
		}
		if change := p.getImbalanceChange(shard, source, target); change < bestChange {
			bestShard, bestTarget, bestChange = shard, target, change
		}
	}
	if bestShard != nil {
		p.startMove(bestShard, source, bestTarget, true)
	}
}
