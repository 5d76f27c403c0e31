package log

import (
	"log/slog"
	"maps"
	"time"

	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

// maxClientCount bounds a clientTable. A leader with a full table never hands over for its clients.
const maxClientCount = 4096

// clientTable holds the last poll of each client and storage node that reaches this node.
type clientTable map[uint64]clientPoll

type clientPoll struct {
	time         time.Time
	isLeaderless bool
}

func (t clientTable) dropExpired() {
	maps.DeleteFunc(t, func(_ uint64, poll clientPoll) bool { return time.Since(poll.time) >= leaderlessReportLifetime })
}

func (t clientTable) recordPoll(request protocol.DiscoverRequest) {
	if request.ClientID == 0 {
		return
	}
	if _, isKnown := t[request.ClientID]; !isKnown {
		if t.dropExpired(); len(t) >= maxClientCount {
			return
		}
	}
	t[request.ClientID] = clientPoll{time.Now(), request.IsLeaderless}
}

// describeClients returns protocol.DiscoverResponse.Clients.
func (t clientTable) describeClients() map[uint64]bool {
	t.dropExpired()
	clients, hasLeaderless := map[uint64]bool{}, false
	for id, poll := range t {
		clients[id], hasLeaderless = poll.isLeaderless, hasLeaderless || poll.isLeaderless
	}
	if !hasLeaderless {
		return nil
	}
	return clients
}

// isStrictSubsetOf reports whether followerClients has all of t, and a leaderless client besides.
func (t clientTable) isStrictSubsetOf(followerClients map[uint64]bool) bool {
	t.dropExpired()
	sharedCount, hasOther := 0, false
	for id, isLeaderless := range followerClients {
		if _, isShared := t[id]; isShared {
			sharedCount++
		} else if isLeaderless {
			hasOther = true
		}
	}
	return hasOther && sharedCount == len(t) && len(t) < maxClientCount
}

// isCaughtUp excludes a follower to which a transfer would time out, and refuse commits meanwhile.
func (n *Node) isCaughtUp(follower protocol.DiscoverResponse) bool {
	return n.applied.Version-follower.AppliedVersion < maxDefaultLag
}

// handOverForClients moves the leadership only where it gains a client and loses
// none, so it comes to rest under any fixed partition. It requires that this node leads.
func (n *Node) handOverForClients(followers []protocol.DiscoverResponse) bool {
	for _, follower := range followers {
		if follower.ClusterID == n.identity.ClusterID && n.isCaughtUp(follower) && n.clients.isStrictSubsetOf(follower.Clients) {
			// After a pause of this node, its clients need one more round to be seen.
			if n.missingClientRoundCount++; n.missingClientRoundCount < 2 {
				return false
			}
			slog.Warn("log leader hands over, because more clients reach a follower", "client_count", len(n.clients), "follower_client_count", len(follower.Clients))
			n.missingClientRoundCount = 0
			n.processReady()
			n.raft.TransferLeader(uint64(follower.MemberIndex) + 1)
			return true
		}
	}
	n.missingClientRoundCount = 0
	return false
}
