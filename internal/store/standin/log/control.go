package log

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/release"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

// pressure is the highest priority whose requests are refused. Clients retry them.
type pressure int

const (
	pressureNone pressure = iota
	pressureBatch
	pressureDefault
)

const (
	maxBatchUncommittedBytes   = 4 << 20
	maxDefaultUncommittedBytes = 64 << 20
	// maxUnsyncedBytes bounds how far the followers' disks may be ahead of the
	// leader's. At half of it the leader hands over.
	maxUnsyncedBytes = 256 << 20

	// Batch work waits for the slowest live replica, and other work for the second slowest.
	maxBatchLag   = kv.VersionsPerSecond / 4
	maxDefaultLag = 3 * kv.VersionsPerSecond / 2

	planInterval    = 200 * time.Millisecond
	rateInterval    = 500 * time.Millisecond
	memberTimeout   = time.Second
	warningInterval = 5 * time.Second
)

func (p pressure) isDelayed(priority kv.Priority) bool {
	return p >= pressureBatch && priority == kv.PriorityBatch || p == pressureDefault && priority != kv.PriorityImmediate
}

func (p pressure) String() string { return [...]string{"none", "batch", "default"}[p] }

func (n *Node) getPressure() pressure {
	switch leader := n.leader; {
	case leader.uncommittedBytes > maxDefaultUncommittedBytes, n.writer.unsyncedBytes > maxUnsyncedBytes,
		len(leader.commits) > maxPendingCount, len(leader.queuedReads) > maxPendingCount,
		n.getLogBytes() > 2*n.config.RetainedBytes:
		return pressureDefault
	case leader.uncommittedBytes > maxBatchUncommittedBytes:
		return max(pressureBatch, leader.storagePressure)
	default:
		return leader.storagePressure
	}
}

func (n *Node) tickLeader(now time.Time) {
	leader := n.getServingLeader()
	if leader == nil {
		return
	}
	if n.writer.unsyncedBytes > maxUnsyncedBytes/2 && n.transferLeadership() {
		return
	}
	if now.Sub(leader.lastPlanTime) >= planInterval && leader.clusterMap.Epoch == n.applied.Map.Epoch {
		leader.lastPlanTime = now
		isLogFull := n.getLogBytes() > n.config.RetainedBytes
		leader.truncationIndex = leader.balancer.GetTruncationIndex(leader.clusterMap, isLogFull, now)
		leader.balancer.RecordTruncation(max(leader.truncationIndex, n.truncationIndex, n.store.checkpoint.Index))
		if next := leader.balancer.Plan(leader.clusterMap, now); next != nil {
			leader.proposeMap(next)
		}
		leader.warnIfUnopened(now)
	}
	switch slowestLag, quorumLag := leader.balancer.GetLag(leader.clusterMap, now); {
	case quorumLag > maxDefaultLag:
		leader.storagePressure = pressureDefault
	case max(slowestLag, quorumLag) > maxBatchLag, leader.balancer.IsCompactionBehind(now):
		leader.storagePressure = pressureBatch
	default:
		leader.storagePressure = pressureNone
	}
	writableBytes, isLimited := leader.balancer.GetWritableBytes(leader.clusterMap, now)
	leader.diskLimiter.refill(writableBytes, isLimited, now)
	leader.updateStaging(now, n.config.StagingBytesPerSecond)
	if now.Sub(leader.lastTickTime) >= idleAdvanceInterval-tickInterval/2 {
		leader.proposeTick(now)
	}
}

// warnIfUnopened tells the operator why a new store has no shard yet.
func (l *leaderState) warnIfUnopened(now time.Time) {
	if len(l.clusterMap.Shards) == 0 && now.Sub(l.lastWarningTime) >= warningInterval {
		l.lastWarningTime = now
		slog.Warn("the store waits for storage nodes in three failure domains; nodes on one host need distinct --failure-domain values",
			"storage_node_count", len(l.clusterMap.Nodes), "failure_domain_count", l.clusterMap.CountFailureDomains())
	}
}

// updateStaging turns staging on at the threshold and off at half of it. Staging
// costs a round trip and a sync, and gains nothing while every node holds nearly every shard.
func (l *leaderState) updateStaging(now time.Time, thresholdBytesPerSecond int64) {
	elapsed := now.Sub(l.lastRateTime)
	if elapsed < rateInterval {
		return
	}
	if l.prefersStaging {
		thresholdBytesPerSecond /= 2
	}
	l.prefersStaging = !l.clusterMap.IsStreamedFromLeader() && float64(l.offeredBytes) > float64(thresholdBytesPerSecond)*elapsed.Seconds()
	l.offeredBytes, l.lastRateTime = 0, now
}

// transferLeadership hands over to the most advanced live follower, if there is one.
func (n *Node) transferLeadership() bool {
	var successor, highestMatch uint64
	for index, peer := range n.peers {
		match := n.getProgress(uint64(index) + 1).Match
		if index != n.memberIndex && time.Since(peer.lastMessageTime) < memberTimeout && match > highestMatch {
			successor, highestMatch = uint64(index)+1, match
		}
	}
	if successor != raft.None {
		n.processReady()
		n.raft.TransferLeader(successor)
	}
	return successor != raft.None
}

// Resign hands leadership to a follower, so that stopping this node costs no
// election timeout. It returns when the node no longer leads or ctx ends.
func (n *Node) Resign(ctx context.Context) {
	for {
		n.mutex.Lock()
		isResigning := n.leader != nil && (n.getServingLeader() == nil || n.transferLeadership())
		n.unlockAndFlush()
		if !isResigning || clock.Sleep(ctx, tickInterval) != nil {
			return
		}
	}
}

func (n *Node) describe(request protocol.DiscoverRequest) (protocol.DiscoverResponse, error) {
	n.mutex.Lock()
	defer n.unlockAndFlush()
	response := protocol.DiscoverResponse{
		Members: n.identity.Members, MemberIndex: n.memberIndex, Term: n.store.hardState.Term, IsLeader: n.getServingLeader() != nil,
		ClusterID: n.identity.ClusterID, AppliedVersion: n.applied.Version, RetainedBytes: n.store.getRetainedBytes(), Release: release.GetName(),
	}
	if n.clients.recordPoll(request); request.ListsClients {
		response.Clients = n.clients.describeClients()
	}
	if !response.IsLeader {
		if request.ClusterID == n.applied.Map.ClusterID && n.applied.Map.FindNode(request.LeaderlessNode) != nil {
			n.leaderlessReportTimes[request.LeaderlessNode] = time.Now()
		}
		response.LeaderlessNodes = n.listLeaderlessNodes()
	}
	response.PrefersStaging = response.IsLeader && n.leader.prefersStaging
	if response.IsLeader && n.applied.Map.Epoch > request.MapEpoch {
		if n.encodedMap == nil {
			n.encodedMap = protocol.EncodeJSON(n.applied.Map)
		}
		response.Map = n.encodedMap
	}
	return response, nil
}

func (n *Node) receiveReport(report protocol.Report) (protocol.ReportResponse, error) {
	n.mutex.Lock()
	defer n.unlockAndFlush()
	leader := n.getServingLeader()
	if leader == nil || n.applied.Map.ClusterID == 0 {
		return protocol.ReportResponse{}, protocol.ErrNotLeader
	}
	response := protocol.ReportResponse{ClusterID: n.applied.Map.ClusterID, Version: n.applied.Version}
	if report.ClusterID != 0 && report.ClusterID != response.ClusterID {
		return response, nil
	}
	if report.Node.Address == "" || report.Node.FailureDomain == "" {
		return response, fmt.Errorf("storage node reports the address %q and the failure domain %q, expected both to be set", report.Node.Address, report.Node.FailureDomain)
	}
	id, next := leader.balancer.Register(leader.clusterMap, report.Node)
	if next != nil {
		leader.proposeMap(next)
	}
	if n.applied.Map.FindNode(id) != nil {
		response.Node = id
		// The jump at the start of the term is not lag.
		lag := n.applied.Version - max(report.AppliedVersion, min(report.AppliedVersion+recoveryVersionJump, leader.recoveryVersion))
		leader.balancer.RecordReport(id, report, lag, time.Now())
	}
	return response, nil
}

func (n *Node) excludeStorage(request protocol.ExcludeRequest) (uint64, error) {
	n.mutex.Lock()
	defer n.unlockAndFlush()
	leader := n.getServingLeader()
	if leader == nil {
		return 0, protocol.ErrNotLeader
	}
	next, err := leader.balancer.Exclude(leader.clusterMap, request)
	if err != nil {
		return 0, fmt.Errorf("cannot change storage node %s: %w", request.Address, err)
	}
	leader.proposeMap(next)
	return next.Epoch, nil
}

func (n *Node) getStatus(struct{}) (protocol.Status, error) {
	n.mutex.Lock()
	defer n.unlockAndFlush()
	leader := n.getServingLeader()
	if leader == nil {
		return protocol.Status{}, protocol.ErrNotLeader
	}
	status := protocol.Status{
		ClusterID: n.applied.Map.ClusterID, Leader: n.config.Address, Term: leader.term, Version: n.applied.Version,
		FirstIndex: n.store.checkpoint.Index + 1, CommitIndex: n.applied.Index, LogBytes: n.getLogBytes(),
		Throttled: n.getPressure().String(), MapEpoch: n.applied.Map.Epoch, IsStaging: leader.prefersStaging,
	}
	if leader.diskLimiter.isLimited {
		status.Throttled = pressureDefault.String()
	}
	for index, member := range n.identity.Members {
		status.Members = append(status.Members, protocol.MemberStatus{
			Address:    member.Address,
			IsLive:     index == n.memberIndex || time.Since(n.peers[index].lastMessageTime) < memberTimeout,
			LagEntries: n.applied.Index - min(n.applied.Index, n.getProgress(uint64(index)+1).Match),
		})
	}
	leader.balancer.FillStatus(n.applied.Map, &status, time.Now())
	return status, nil
}
