package balancer

import (
	"cmp"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

const (
	// copyAmplification is the disk space that a copied byte can take, with its
	// garbage and its share of the reserve.
	copyAmplification = 2
	// maxDrainCount bounds the moves that leave a node for lack of space. Pebble
	// reclaims their space minutes later, so a fast drain would empty the node.
	maxDrainCount = 2
)

// getDisk returns the zero Disk for a node that is not live.
func (b *Balancer) getDisk(id protocol.NodeID, now time.Time) protocol.Disk {
	if !b.IsLive(id, now) {
		return protocol.Disk{}
	}
	return b.nodes[id].report.Disk
}

// GetWritableBytes returns the least free space above the reserve among the live
// replicas below protocol.DiskThrottleRatio. isLimited is false if there is none.
func (b *Balancer) GetWritableBytes(clusterMap *protocol.ClusterMap, now time.Time) (writableBytes int64, isLimited bool) {
	for _, node := range clusterMap.Nodes {
		disk := b.getDisk(node.ID, now)
		if !disk.IsBelow(protocol.DiskThrottleRatio) || !isReplica(clusterMap, node.ID) {
			continue
		}
		if byteCount := max(disk.FreeBytes-disk.ReservedBytes, 0); !isLimited || byteCount < writableBytes {
			writableBytes, isLimited = byteCount, true
		}
	}
	return writableBytes, isLimited
}

func isReplica(clusterMap *protocol.ClusterMap, id protocol.NodeID) bool {
	return slices.ContainsFunc(clusterMap.Shards, func(shard protocol.Shard) bool { return slices.Contains(shard.Replicas[:], id) })
}

// getCopyBytes bounds the disk space of a new replica, whose size may not be reported yet.
func (p *plan) getCopyBytes(shard *shardView) int64 {
	return copyAmplification * max(int64(shard.cost[costBytes]), p.config.ShardBytes)
}

// hasSpaceFor reports whether node can take shard in addition to its running copies.
func (p *plan) hasSpaceFor(node *nodeUsage, shard *shardView) bool {
	disk := p.getDisk(node.ID, p.now)
	disk.FreeBytes -= node.incomingBytes + p.getCopyBytes(shard)
	return !disk.IsBelow(protocol.DiskReceiveRatio)
}

// drainFullNodes moves shards off the nodes that are short of space, each time off the one
// that will have the least. A target takes each shard only once, so the first nodes would
// otherwise use up the moves that the others need, and the fullest disk limits all commits.
func (p *plan) drainFullNodes() {
	for ids := p.listDrainingNodes(); len(ids) > 0; {
		fullest := slices.MinFunc(ids, func(first, second protocol.NodeID) int {
			return cmp.Compare(p.getExpectedFreeRatio(first), p.getExpectedFreeRatio(second))
		})
		shard, target := p.chooseLargestMove(fullest)
		switch {
		case shard != nil && p.usage[fullest].outgoingCount < maxDrainCount:
			p.startMove(shard, fullest, target, true)
		case shard != nil && p.getExpectedFreeRatio(fullest) < protocol.DiskThrottleRatio:
			return
		default:
			ids = slices.DeleteFunc(ids, func(id protocol.NodeID) bool { return id == fullest })
		}
	}
}

// listDrainingNodes also records the beginning and the end of each node's drain.
func (p *plan) listDrainingNodes() (ids []protocol.NodeID) {
	for _, node := range p.next.Nodes {
		if !p.IsLive(node.ID, p.now) {
			continue
		}
		state := p.nodes[node.ID]
		if disk := state.report.Disk; disk.IsBelow(protocol.DiskDrainRatio) {
			state.drainCapacityBytes = max(state.drainCapacityBytes, disk.FreeBytes+int64(p.usage[node.ID].cost[costBytes]))
			ids = append(ids, node.ID)
		} else {
			state.drainCapacityBytes = 0
		}
	}
	return ids
}

// getExpectedFreeRatio returns a draining node's free space, in multiples of its reserve,
// once its moves have ended and their space is freed.
func (p *plan) getExpectedFreeRatio(id protocol.NodeID) float64 {
	state := p.nodes[id]
	return (float64(state.drainCapacityBytes) - p.usage[id].cost[costBytes]) / float64(state.report.Disk.ReservedBytes)
}

// chooseLargestMove returns the largest shard that can leave source, or nil.
func (p *plan) chooseLargestMove(source protocol.NodeID) (bestShard *shardView, bestTarget protocol.NodeID) {
	for _, shard := range p.shards {
		if !p.canMove(shard, source) || bestShard != nil && shard.cost[costBytes] <= bestShard.cost[costBytes] {
			continue
		}
		if target := p.chooseTarget(shard, source, costBytes); target != 0 {
			bestShard, bestTarget = shard, target
		}
	}
	return bestShard, bestTarget
}
