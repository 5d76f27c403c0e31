// Package balancer decides which storage nodes hold which shards. It runs on the
// log leader, does no I/O and takes the time as an argument.
package balancer

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

// Defaults of Config.
const (
	DefaultShardBytes  = 128 << 20
	DefaultRepairDelay = time.Minute
)

// Config holds the balancer's thresholds. Zero fields select defaults.
type Config struct {
	// ShardBytes is the size above which a shard splits. It is raised in a large
	// cluster, to keep at most about maxShardsPerNode shards a node.
	ShardBytes int64
	// ShardLoad is the load, in operations a second, below which no shard is split
	// or moved because of load.
	ShardLoad float64
	// RepairDelay is the time without a report after which a node's shards are rebuilt elsewhere.
	RepairDelay time.Duration
}

const (
	// liveTimeout is the time without a report after which a node gets no new shards and does not count for lag.
	liveTimeout = 1500 * time.Millisecond
	// catchUpLag is the lag above which a replica is recovering and does not by itself delay commits.
	catchUpLag = 3 * kv.VersionsPerSecond
	// failedTargetDelayRatio is the multiple of RepairDelay for which a node that could not copy gets no shard.
	failedTargetDelayRatio = 3
)

// Balancer accumulates storage reports during one leader term.
type Balancer struct {
	config    Config
	startTime time.Time
	nodes     map[protocol.NodeID]*nodeState
	// truncationIndex is the highest index through which a log node may have dropped its entries.
	truncationIndex uint64
}

type nodeState struct {
	report     protocol.Report
	reportTime time.Time
	lag        kv.Version
	// shards is keyed by the first key.
	shards map[string]protocol.ShardStatistics
	// nextMoveTime is when a node that could not copy a shard becomes a target again.
	nextMoveTime time.Time
	// drainCapacityBytes is the highest sum of the free bytes and the shards' bytes during the
	// node's drain, or 0. The space of a dropped shard is freed only by a later compaction.
	drainCapacityBytes int64
}

// New returns a balancer without any node's report.
func New(config Config, now time.Time) *Balancer {
	config.ShardBytes = cmp.Or(config.ShardBytes, DefaultShardBytes)
	config.ShardLoad = cmp.Or(config.ShardLoad, 4000)
	config.RepairDelay = cmp.Or(config.RepairDelay, DefaultRepairDelay)
	return &Balancer{config: config, startTime: now, nodes: map[protocol.NodeID]*nodeState{}}
}

// Register returns the ID of a reporting node, and a new map if the node is new
// or has changed. A node with an empty disk inherits the ID at its address.
func (b *Balancer) Register(clusterMap *protocol.ClusterMap, node protocol.StorageNode) (protocol.NodeID, *protocol.ClusterMap) {
	index := slices.IndexFunc(clusterMap.Nodes, func(known protocol.StorageNode) bool {
		return known.ID == node.ID || node.ID == 0 && known.Address == node.Address
	})
	if index >= 0 {
		node.ID, node.IsExcluded = clusterMap.Nodes[index].ID, clusterMap.Nodes[index].IsExcluded
		if clusterMap.Nodes[index] == node {
			return node.ID, nil
		}
	}
	next := clusterMap.Clone()
	if index >= 0 {
		next.Nodes[index] = node
		return node.ID, next
	}
	if node.ID == 0 {
		node.ID = next.LastNodeID + 1
	}
	next.LastNodeID, next.Nodes = max(next.LastNodeID, node.ID), append(next.Nodes, node)
	return node.ID, next
}

// Exclude returns a map in which the node is excluded or included again.
func (b *Balancer) Exclude(clusterMap *protocol.ClusterMap, request protocol.ExcludeRequest) (*protocol.ClusterMap, error) {
	next, isFound := clusterMap.Clone(), false
	for index := range next.Nodes {
		node := &next.Nodes[index]
		if node.Address == request.Address {
			node.IsExcluded, isFound = request.IsExcluded, true
		}
	}
	if !isFound {
		return nil, fmt.Errorf("no storage node has the address %s", request.Address)
	}
	if request.IsExcluded && next.CountFailureDomains() < protocol.ReplicaCount {
		return nil, fmt.Errorf("excluding %s would leave %d failure domains, expected at least %d", request.Address, next.CountFailureDomains(), protocol.ReplicaCount)
	}
	return next, nil
}

// RecordReport stores a node's report and its lag behind the log.
func (b *Balancer) RecordReport(id protocol.NodeID, report protocol.Report, lag kv.Version, now time.Time) {
	state := b.nodes[id]
	if state == nil {
		state = &nodeState{}
		b.nodes[id] = state
	}
	if report.Shards != nil {
		state.shards = make(map[string]protocol.ShardStatistics, len(report.Shards))
		for _, shard := range report.Shards {
			state.shards[string(shard.Keys.Begin)] = shard
		}
	}
	state.report, state.reportTime, state.lag = report, now, max(lag, 0)
	if report.CopyFailureDuration > b.config.RepairDelay {
		state.nextMoveTime = now.Add(failedTargetDelayRatio * b.config.RepairDelay)
	}
}

// RecordTruncation notes that log nodes may drop their entries through index.
func (b *Balancer) RecordTruncation(index uint64) { b.truncationIndex = max(b.truncationIndex, index) }

// IsLive reports whether the node has reported within liveTimeout.
func (b *Balancer) IsLive(id protocol.NodeID, now time.Time) bool {
	state := b.nodes[id]
	return state != nil && now.Sub(state.reportTime) < liveTimeout
}

func (b *Balancer) isLost(id protocol.NodeID, now time.Time) bool {
	lastTime := b.startTime
	if state := b.nodes[id]; state != nil {
		lastTime = state.reportTime
	}
	return now.Sub(lastTime) > b.config.RepairDelay
}

// isComplete reports whether the node's last report has no gap in keys. It says
// nothing about ranges that were assigned after the report's DurableEpoch.
func (b *Balancer) isComplete(id protocol.NodeID, keys kv.Range) bool {
	state := b.nodes[id]
	return state != nil && state.report.DurableEpoch > 0 && !slices.ContainsFunc(state.report.Missing, keys.Overlaps)
}

// isRecoverable reports whether the node would still hold keys after a crash, which
// requires that the log reaches back to its disk.
func (b *Balancer) isRecoverable(id protocol.NodeID, keys kv.Range) bool {
	return b.isComplete(id, keys) && b.nodes[id].report.DurableIndex >= b.truncationIndex
}

// isHolding is isComplete, or true for a node that serves all its shards from a
// log that it has applied from the start and not yet flushed.
func (b *Balancer) isHolding(id protocol.NodeID, keys kv.Range) bool {
	state := b.nodes[id]
	return b.isComplete(id, keys) || state != nil && state.report.DurableEpoch == 0 && state.report.IsReady
}

// GetTruncationIndex returns the index through which no storage node needs the
// log. If isLogFull, it is enough that two complete replicas of each shard and the
// live target of its move do not.
func (b *Balancer) GetTruncationIndex(clusterMap *protocol.ClusterMap, isLogFull bool, now time.Time) uint64 {
	if len(clusterMap.Shards) == 0 {
		return 0
	}
	truncationIndex := uint64(math.MaxUint64)
	for index, shard := range clusterMap.Shards {
		var durableIndexes [protocol.ReplicaCount]uint64
		for replica, id := range shard.Replicas {
			if state := b.nodes[id]; state != nil && (!isLogFull || b.isComplete(id, clusterMap.GetShardRange(index))) {
				durableIndexes[replica] = state.report.DurableIndex
			}
		}
		slices.Sort(durableIndexes[:])
		if isLogFull {
			truncationIndex = min(truncationIndex, durableIndexes[1])
		} else {
			truncationIndex = min(truncationIndex, durableIndexes[0])
		}
		if target := b.nodes[shard.Move.Target]; target != nil && (!isLogFull || b.IsLive(shard.Move.Target, now)) {
			truncationIndex = min(truncationIndex, target.report.DurableIndex)
		}
	}
	return truncationIndex
}

// GetLag returns the highest lag of a live replica that is not catching up, and
// the highest lag that a shard has on all its live replicas but the slowest.
func (b *Balancer) GetLag(clusterMap *protocol.ClusterMap, now time.Time) (slowestLag, quorumLag kv.Version) {
	for _, shard := range clusterMap.Shards {
		lags := make([]kv.Version, 0, protocol.ReplicaCount)
		for _, id := range shard.Replicas {
			if !b.IsLive(id, now) {
				continue
			}
			lag := b.nodes[id].lag
			if lags = append(lags, lag); lag < catchUpLag {
				slowestLag = max(slowestLag, lag)
			}
		}
		if target := shard.Move.Target; b.IsLive(target, now) && b.nodes[target].lag < catchUpLag {
			slowestLag = max(slowestLag, b.nodes[target].lag)
		}
		if slices.Sort(lags); len(lags) > 0 {
			quorumLag = max(quorumLag, lags[max(len(lags)-2, 0)])
		}
	}
	return slowestLag, quorumLag
}

// IsCompactionBehind reports whether a live node is close to stalling its writes.
func (b *Balancer) IsCompactionBehind(now time.Time) bool {
	for id, state := range b.nodes {
		if state.report.IsCompactionBehind && b.IsLive(id, now) {
			return true
		}
	}
	return false
}

// FillStatus adds the storage nodes and shard counts to status.
func (b *Balancer) FillStatus(clusterMap *protocol.ClusterMap, status *protocol.Status, now time.Time) {
	plan := b.newPlan(clusterMap, now)
	status.ShardCount = len(plan.shards)
	for _, shard := range plan.shards {
		if shard.Move.Target != 0 {
			status.MovingShardCount++
		}
		if slices.ContainsFunc(shard.Replicas[:], func(id protocol.NodeID) bool { return !b.IsLive(id, now) || !b.isHolding(id, shard.keys) }) {
			status.DegradedShardCount++
		}
	}
	for _, node := range clusterMap.Nodes {
		usage := plan.usage[node.ID]
		entry := protocol.StorageStatus{
			StorageNode: node, IsLive: b.IsLive(node.ID, now), ShardCount: usage.shardCount, Bytes: int64(usage.cost[costBytes]), Load: usage.cost[costLoad],
			Disk: b.getDisk(node.ID, now),
		}
		if state := b.nodes[node.ID]; state != nil {
			entry.LagSeconds, entry.DurableIndex = float64(state.lag)/float64(kv.VersionsPerSecond), state.report.DurableIndex
			entry.Release = state.report.Release
		}
		status.StorageNodes = append(status.StorageNodes, entry)
	}
}
