package balancer

import (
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
	if !b.isLive(id, now) {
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

// drainFullNodes moves the largest movable shard off each node that is short of space.
func (p *plan) drainFullNodes() {
	for _, node := range p.next.Nodes {
		if !p.getDisk(node.ID, p.now).IsBelow(protocol.DiskDrainRatio) || p.usage[node.ID].outgoingCount >= maxDrainCount {
			continue
		}
		var bestShard *shardView
		var bestTarget protocol.NodeID
		for _, shard := range p.shards {
			if !p.canMove(shard, node.ID) || bestShard != nil && shard.cost[costBytes] <= bestShard.cost[costBytes] {
				continue
			}
			if target := p.chooseTarget(shard, node.ID, costBytes); target != 0 {
				bestShard, bestTarget = shard, target
			}
		}
		if bestShard != nil {
			p.startMove(bestShard, node.ID, bestTarget, true)
		}
	}
}
