package log

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

// A node cannot tell that its disk is old or was replaced, so every start assumes
// that it has forgotten votes and acknowledged entries. Each of those is known to
// a peer. The node therefore stays out of Raft until both peers have answered, then:
//
//   - it takes their highest term and gives up its vote in that term;
//   - it treats their newest log as its own when voting (votingFloor), and does not
//     campaign until Raft has copied that log to it;
//   - a leader that counted entries which the node no longer has starts a new term.

const (
	recoveryPollInterval = 30 * time.Millisecond
	recoveryCallTimeout  = 2 * time.Second
	recoveryLogInterval  = 5 * time.Second
)

// logPosition orders logs as Raft's election restriction does.
type logPosition struct{ term, index uint64 }

func (p logPosition) isBefore(other logPosition) bool {
	return p.term < other.term || p.term == other.term && p.index < other.index
}

func (n *Node) hasReachedVotingFloor() bool {
	return !logPosition{n.store.getLastTerm(), n.store.getLastIndex()}.isBefore(n.votingFloor)
}

func (n *Node) getRecoveryState() protocol.RecoveryState {
	return protocol.RecoveryState{
		ClusterID: n.identity.ClusterID, Members: n.identity.Members, MemberIndex: n.memberIndex,
		Term: n.store.hardState.Term, LastIndex: n.store.getLastIndex(), LastTerm: n.store.getLastTerm(),
	}
}

// runRecovery polls until the node has reached the floor, because the floor can
// name an uncommitted entry that its only holder then loses.
func (n *Node) runRecovery() {
	lastLogTime := time.Now()
	for {
		states, err := n.pollPeers()
		if err == nil && n.joinRaft(states) {
			return
		}
		if err != nil {
			n.pollConfiguredPeers()
		}
		if err != nil && time.Since(lastLogTime) > recoveryLogInterval {
			lastLogTime = time.Now()
			slog.Warn("log node waits for both peers before it votes", "error", err)
		}
		if clock.Sleep(n.Context, recoveryPollInterval) != nil {
			return
		}
	}
}

func (n *Node) pollPeers() (states []protocol.RecoveryState, err error) {
	var addresses []string
	for index := range protocol.MemberCount {
		if index == n.memberIndex {
			continue
		}
		n.mutex.Lock()
		request, endpoint := n.getRecoveryState(), n.peers[index].endpoint
		n.mutex.Unlock()
		var state protocol.RecoveryState
		ctx, cancel := context.WithTimeout(n.Context, recoveryCallTimeout)
		callError := protocol.CallJSON(ctx, endpoint, protocol.KindRecover, request, &state)
		cancel()
		if callError != nil {
			err = errors.Join(err, fmt.Errorf("peer %s: %w", endpoint.Address(), callError))
			continue
		}
		states, addresses = append(states, state), append(addresses, endpoint.Address())
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err == nil && n.identity.ClusterID == 0 && protocol.IsOtherCluster(states[0].ClusterID, states[1].ClusterID) {
		return nil, fmt.Errorf("peer %s belongs to cluster %x, but peer %s to cluster %x", addresses[0], states[0].ClusterID, addresses[1], states[1].ClusterID)
	}
	for index, state := range states {
		if !protocol.IsOtherCluster(state.ClusterID, n.identity.ClusterID) {
			n.mergeMembers(state.Members)
		}
		if checkError := n.checkPeer(state); checkError != nil {
			err = errors.Join(err, fmt.Errorf("peer %s: %w", addresses[index], checkError))
		}
	}
	if err == nil && states[0].MemberIndex == states[1].MemberIndex {
		err = fmt.Errorf("both peer addresses lead to the same node, member %d", states[0].MemberIndex)
	}
	return states, err
}

// joinRaft uses both peers' answers and reports whether recovery is complete.
func (n *Node) joinRaft(states []protocol.RecoveryState) bool {
	n.mutex.Lock()
	defer n.unlockAndFlush()
	if n.raft != nil && n.hasReachedVotingFloor() {
		return true
	}
	n.votingFloor = logPosition{}
	hardState := n.store.hardState
	for _, state := range states {
		if position := (logPosition{state.LastTerm, state.LastIndex}); n.votingFloor.isBefore(position) {
			n.votingFloor = position
		}
		if state.Term > hardState.Term {
			hardState = raftpb.HardState{Term: state.Term}
		}
	}
	if n.raft == nil {
		if hardState.Vote == raft.None {
			hardState.Vote = n.getRaftID()
		}
		n.store.hardState = hardState
		n.enqueueWrite(writeRequest{hardState: hardState})
		var err error
		if n.raft, err = n.newRawNode(); err != nil {
			n.Fail(err)
		}
	}
	return n.hasReachedVotingFloor()
}

// answerRecovery serves a starting peer. From now on, messages of the peer's
// earlier incarnations are ignored, so none can add to what this answer covers.
func (n *Node) answerRecovery(sessionID uint64, state protocol.RecoveryState) (protocol.RecoveryState, error) {
	n.mutex.Lock()
	defer n.unlockAndFlush()
	// A node without a cluster ID cannot tell whose members these are, and polls for them instead.
	if state.ClusterID == n.identity.ClusterID {
		n.mergeMembers(state.Members)
	}
	// A rejected peer still gets the answer: it finds the mismatch itself and can
	// learn of a replacement from it.
	if n.checkPeer(state) == nil {
		peer := &n.peers[state.MemberIndex]
		isNewSession := sessionID > peer.minSessionID
		peer.minSessionID = max(peer.minSessionID, sessionID)
		n.processReady()
		if isNewSession && n.hasLostAcknowledgedEntries(state) {
			slog.Warn("peer has lost entries that it acknowledged", "peer", peer.endpoint.Address())
			n.restartTerm(uint64(state.MemberIndex) + 1)
		}
	}
	return n.getRecoveryState(), nil
}

func (n *Node) hasLostAcknowledgedEntries(state protocol.RecoveryState) bool {
	if n.raft == nil || n.raft.BasicStatus().RaftState != raft.StateLeader {
		return false
	}
	match := n.getProgress(uint64(state.MemberIndex) + 1).Match
	term, err := n.store.Term(state.LastIndex)
	return match > state.LastIndex || match > 0 && err == nil && term != state.LastTerm
}

// restartTerm makes the leader step down and campaign at once. Raft never lowers
// a follower's match index within a term.
func (n *Node) restartTerm(peerID uint64) {
	term := n.raft.BasicStatus().Term + 1
	n.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp, From: peerID, To: n.getRaftID(), Term: term})
	n.stepRaft(&raftpb.Message{Type: raftpb.MsgTimeoutNow, From: peerID, To: n.getRaftID(), Term: term})
	n.processReady()
}
