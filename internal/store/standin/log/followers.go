package log

import (
	"context"
	"log/slog"
	"math"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

const (
	followerPollInterval = 500 * time.Millisecond
	// leaderlessReportLifetime is how long a follower lists a storage node that reported to it.
	leaderlessReportLifetime = 3 * time.Second
	// minTermDuration lets the reports from before a leader's election expire.
	minTermDuration = leaderlessReportLifetime + 2*time.Second
)

// runFollowerMonitor tells a leader what only its followers know: the size of their logs,
// which depends on how they group their syncs, and which storage nodes and clients cannot reach it.
func (n *Node) runFollowerMonitor() {
	for clock.Sleep(n.Context, followerPollInterval) == nil {
		n.mutex.Lock()
		leader, peers := n.leader, n.peers
		n.mutex.Unlock()
		if leader == nil {
			continue
		}
		var followers []protocol.DiscoverResponse
		for index, peer := range peers {
			if index == n.memberIndex {
				continue
			}
			if response, err := n.describePeer(peer.endpoint); err == nil {
				followers = append(followers, response)
			}
		}
		n.applyFollowerStates(leader, followers)
	}
}

func (n *Node) describePeer(endpoint *wire.Endpoint) (response protocol.DiscoverResponse, err error) {
	ctx, cancel := context.WithTimeout(n.Context, memberTimeout)
	defer cancel()
	err = protocol.CallJSON(ctx, endpoint, protocol.KindDiscover, protocol.DiscoverRequest{MapEpoch: math.MaxUint64, ListsClients: true}, &response)
	return response, err
}

// applyFollowerStates hands over if more storage nodes reach only a follower than reach this
// node. Storage nodes that are down report to nobody, so their outage moves no leadership.
func (n *Node) applyFollowerStates(leader *leaderState, followers []protocol.DiscoverResponse) {
	n.mutex.Lock()
	defer n.unlockAndFlush()
	if n.getServingLeader() != leader {
		return
	}
	leader.followerLogBytes = 0
	isLeaderless := map[protocol.NodeID]bool{}
	for _, follower := range followers {
		if follower.ClusterID != n.identity.ClusterID {
			continue
		}
		leader.followerLogBytes = max(leader.followerLogBytes, follower.RetainedBytes)
		for _, id := range follower.LeaderlessNodes {
			isLeaderless[id] = true
		}
	}
	now, liveCount, leaderlessCount := time.Now(), 0, 0
	for _, node := range leader.clusterMap.Nodes {
		if leader.balancer.IsLive(node.ID, now) {
			liveCount++
		} else if isLeaderless[node.ID] {
			leaderlessCount++
		}
	}
	if now.Sub(leader.startTime) > minTermDuration && !n.handOverForClients(followers) && leaderlessCount > liveCount && n.transferLeadership() {
		slog.Warn("log leader hands over, because storage nodes reach only its followers", "leaderless_count", leaderlessCount, "live_count", liveCount)
	}
}

func (n *Node) listLeaderlessNodes() (ids []protocol.NodeID) {
	for id, reportTime := range n.leaderlessReportTimes {
		if time.Since(reportTime) < leaderlessReportLifetime {
			ids = append(ids, id)
		}
	}
	return ids
}

// getLogBytes returns the size of the largest member's log. It requires that this node leads.
func (n *Node) getLogBytes() int64 {
	return max(n.store.getRetainedBytes(), n.leader.followerLogBytes)
}
