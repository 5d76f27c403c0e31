package log

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/balancer"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

// maxPendingCount bounds the unanswered commits and, separately, read version
// requests. Further ones are throttled unless their priority is immediate.
const maxPendingCount = 1 << 16

// caller is the destination of a reply.
type caller struct {
	conn      *wire.Conn
	requestID uint64
}

type pendingCommit struct {
	caller
	version   kv.Version
	byteCount int
}

// leaderState lasts for one term. None of it is replicated: a commit whose read
// version is below recoveryVersion fails, so earlier conflicts do not matter.
type leaderState struct {
	term            uint64
	startTime       time.Time
	recoveryVersion kv.Version
	// lastVersion is that of the last proposed entry.
	lastVersion kv.Version
	conflicts   *conflictHistory
	// clusterMap is the last proposed map. It governs the commits that follow it.
	clusterMap *protocol.ClusterMap
	balancer   *balancer.Balancer

	proposals []raftpb.Entry
	// commits is in version order.
	commits          []pendingCommit
	uncommittedBytes int

	// One quorum round at a time confirms leadership for confirmingReads.
	queuedReads, confirmingReads []caller
	readRound                    uint64

	lastTickTime, lastPlanTime, lastWarningTime time.Time
	truncationIndex                             uint64
	// offeredBytes counts committed bytes, staged or not, since lastRateTime.
	offeredBytes    int64
	lastRateTime    time.Time
	prefersStaging  bool
	storagePressure pressure
	diskLimiter     diskLimiter
	// followerLogBytes is the size of the largest log among the followers that answer.
	followerLogBytes int64
}

func (n *Node) startLeading() {
	now := time.Now()
	recoveryVersion := n.applied.Version + recoveryVersionJump
	n.leader = &leaderState{
		term: n.applied.Term, startTime: now, lastRateTime: now, lastWarningTime: now, recoveryVersion: recoveryVersion, lastVersion: recoveryVersion,
		conflicts:  newConflictHistory(n.config.VersionWindow, recoveryVersion),
		clusterMap: n.applied.Map,
		balancer:   balancer.New(n.config.Balancer, now),
	}
	slog.Info("log node leads", "address", n.config.Address, "term", n.leader.term, "version", recoveryVersion)
	leaderChanges.Inc()
	if n.applied.Map.ClusterID == 0 {
		n.leader.proposeMap(&protocol.ClusterMap{ClusterID: rand.Uint64()>>11 | 1, Epoch: 1})
	}
	n.leader.proposeTick(now)
}

// checkLeadership ends the leader state when its term is over.
func (n *Node) checkLeadership() {
	leader := n.leader
	if leader == nil {
		return
	}
	if status := n.raft.BasicStatus(); status.RaftState == raft.StateLeader && status.Term == leader.term {
		return
	}
	n.leader = nil
	slog.Info("log node no longer leads", "address", n.config.Address, "term", leader.term)
	for _, commit := range leader.commits {
		n.sendReply(commit.caller, protocol.StatusUnknownResult, nil)
	}
	for _, read := range append(leader.queuedReads, leader.confirmingReads...) {
		n.sendReply(read, protocol.StatusNotLeader, nil)
	}
}

// getServingLeader returns nil unless Raft would accept a proposal.
func (n *Node) getServingLeader() *leaderState {
	if n.checkLeadership(); n.leader == nil || n.raft.BasicStatus().LeadTransferee != raft.None {
		return nil
	}
	return n.leader
}

func (n *Node) sendReply(destination caller, status wire.Kind, payload []byte) {
	destination.conn.Enqueue(status, destination.requestID, payload)
	n.markDirty(destination.conn)
}

// getNextVersion follows the monotonic clock, one version a microsecond.
func (l *leaderState) getNextVersion() kv.Version {
	return max(l.lastVersion+1, l.recoveryVersion+kv.Version(time.Since(l.startTime).Microseconds()))
}

func (l *leaderState) propose(entry protocol.Entry, version kv.Version) {
	entry.SetVersion(version)
	l.lastVersion = version
	l.proposals = append(l.proposals, raftpb.Entry{Data: entry})
}

func (l *leaderState) proposeTick(now time.Time) {
	l.lastTickTime = now
	l.propose(protocol.NewTickEntry(l.truncationIndex), l.getNextVersion())
}

func (l *leaderState) proposeMap(clusterMap *protocol.ClusterMap) {
	l.clusterMap = clusterMap
	l.propose(append(protocol.AppendEntryHeader(nil, protocol.EntryMap), protocol.EncodeJSON(clusterMap)...), l.getNextVersion())
}

// proposeEntries hands the collected entries and read requests to Raft.
func (n *Node) proposeEntries() {
	if n.checkLeadership(); n.leader == nil {
		return
	}
	leader := n.leader
	if len(leader.proposals) > 0 {
		err := n.raft.Step(raftpb.Message{Type: raftpb.MsgProp, From: n.getRaftID(), Entries: leader.proposals})
		leader.proposals = nil
		if err != nil {
			// The leader state assumes that its proposals are in the log.
			n.restartTerm(n.getRaftID()%protocol.MemberCount + 1)
			return
		}
	}
	// A read version below recoveryVersion could not be used in a commit.
	if len(leader.confirmingReads) == 0 && len(leader.queuedReads) > 0 && n.applied.Version > leader.recoveryVersion {
		leader.confirmingReads, leader.queuedReads = leader.queuedReads, leader.confirmingReads
		leader.readRound++
		n.raft.ReadIndex(leader.encodeReadRound())
	}
}

func (l *leaderState) encodeReadRound() []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, l.term), l.readRound)
}

// startCommit orders a commit, or returns the reason why it is not applied.
func (n *Node) startCommit(destination caller, request *protocol.CommitRequest) wire.Kind {
	leader := n.getServingLeader()
	if leader == nil {
		return protocol.StatusNotLeader
	}
	if request.ClusterID != leader.clusterMap.ClusterID || request.MapEpoch < leader.clusterMap.MinWriteEpoch {
		return protocol.StatusStaleMap
	}
	version := leader.getNextVersion()
	switch {
	case request.ReadVersion > leader.lastVersion:
		return protocol.StatusFutureVersion
	case leader.conflicts.isTooOld(request.ReadVersion, version):
		return protocol.StatusTooOld
	case n.getPressure().isDelayed(request.Priority), leader.diskLimiter.isDelayed(request.Priority):
		return protocol.StatusThrottled
	case leader.conflicts.hasConflict(request.ReadConflicts, request.ReadVersion):
		return protocol.StatusConflict
	}
	leader.conflicts.addWrites(request.WriteConflicts, version)
	leader.propose(request.Entry, version)
	leader.commits = append(leader.commits, pendingCommit{destination, version, len(request.Entry)})
	leader.uncommittedBytes += len(request.Entry)
	leader.offeredBytes += int64(len(request.Entry) + request.StagedBytes)
	leader.diskLimiter.chargeBudget(len(request.Entry)+request.StagedBytes, request.Priority)
	return protocol.StatusOK
}

func (n *Node) acknowledgeCommits() {
	leader, count := n.leader, 0
	for _, commit := range leader.commits {
		if commit.version > n.applied.Version {
			break
		}
		var payload [8]byte
		n.sendReply(commit.caller, protocol.StatusOK, protocol.AppendVersion(payload[:0], commit.version))
		leader.uncommittedBytes -= commit.byteCount
		count++
	}
	leader.commits = leader.commits[:copy(leader.commits, leader.commits[count:])]
	committedCount.Add(float64(count))
}

// startReadVersion queues a request, or returns the reason why not.
func (n *Node) startReadVersion(destination caller, priority kv.Priority) wire.Kind {
	leader := n.getServingLeader()
	if leader == nil {
		return protocol.StatusNotLeader
	}
	if n.getPressure().isDelayed(priority) {
		return protocol.StatusThrottled
	}
	leader.queuedReads = append(leader.queuedReads, destination)
	return protocol.StatusOK
}

// answerReadVersions replies once a quorum has confirmed this leader after the
// requests arrived. Every acknowledged commit was applied here before its
// acknowledgement, so the applied version covers them all.
func (n *Node) answerReadVersions(states []raft.ReadState) {
	leader := n.leader
	for _, state := range states {
		if string(state.RequestCtx) != string(leader.encodeReadRound()) {
			continue
		}
		payload := protocol.AppendVersion(nil, n.applied.Version)
		for _, read := range leader.confirmingReads {
			n.sendReply(read, protocol.StatusOK, payload)
		}
		readVersionCount.Add(float64(len(leader.confirmingReads)))
		leader.confirmingReads = leader.confirmingReads[:0]
	}
}
