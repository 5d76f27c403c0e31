package log

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

// maxCheckpointCount bounds the truncation candidates. At the bound every second one is dropped.
const maxCheckpointCount = 1024

// peer is another log node.
type peer struct {
	endpoint *wire.Endpoint
	// minSessionID excludes the connections of the peer's earlier incarnations.
	minSessionID    uint64
	lastMessageTime time.Time
}

func (n *Node) getRaftID() uint64 { return uint64(n.memberIndex) + 1 }

func (n *Node) newRawNode() (*raft.RawNode, error) {
	return raft.NewRawNode(&raft.Config{
		ID:                        n.getRaftID(),
		ElectionTick:              electionTicks,
		HeartbeatTick:             1,
		Storage:                   n.store,
		Applied:                   n.applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             1 << 20,
		MaxCommittedSizePerReady:  16 << 20,
		MaxInflightMsgs:           4096,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		Logger:                    &raft.DefaultLogger{Logger: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug)},
	})
}

// stepRaft passes a message to Raft, whose errors only say that it was dropped.
func (n *Node) stepRaft(message *raftpb.Message) { _ = n.raft.Step(*message) }

// processReady acts on all of Raft's pending output.
func (n *Node) processReady() {
	if n.raft == nil {
		return
	}
	for n.proposeEntries(); n.Context.Err() == nil && n.raft.HasReady(); n.proposeEntries() {
		ready := n.raft.Ready()
		for index := range ready.Messages {
			if message := &ready.Messages[index]; message.To == raft.LocalAppendThread {
				n.appendToStore(message)
			}
		}
		for index := range ready.Messages {
			switch message := &ready.Messages[index]; {
			case message.To == raft.LocalApplyThread:
				n.applyEntries(message.Entries)
				n.acknowledgeApply(message)
			case message.To != raft.LocalAppendThread && !n.isCommitNotification(message):
				n.sendMessage(message)
			}
		}
		n.hasHeartbeatResponse = false
		if n.leader != nil {
			n.answerReadVersions(ready.ReadStates)
		}
	}
}

// acknowledgeApply lets Raft hand out more committed entries. During a long
// replay it does so from another goroutine, so that heartbeats get the mutex.
func (n *Node) acknowledgeApply(message *raftpb.Message) {
	response := &message.Responses[0]
	if n.raft.BasicStatus().Commit <= response.Entries[len(response.Entries)-1].Index {
		n.stepRaft(response)
		return
	}
	n.Tasks.Go(func() {
		n.mutex.Lock()
		defer n.unlockAndFlush()
		n.stepRaft(response)
	})
}

// isCommitNotification reports whether message only tells a follower the commit
// index while no storage node depends on that. The next append or heartbeat
// carries the index, which saves two of the four messages of a round.
func (n *Node) isCommitNotification(message *raftpb.Message) bool {
	if message.Type != raftpb.MsgApp || len(message.Entries) > 0 || n.hasHeartbeatResponse || !n.applied.Map.IsStreamedFromLeader() {
		return false
	}
	return n.getProgress(message.To).State == tracker.StateReplicate
}

func (n *Node) getProgress(raftID uint64) (found tracker.Progress) {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == raftID {
			found = progress
		}
	})
	return found
}

// appendToStore makes a MsgStorageAppend readable at once and durable later.
func (n *Node) appendToStore(message *raftpb.Message) {
	request := writeRequest{entries: message.Entries, responses: message.Responses}
	if state := (raftpb.HardState{Term: message.Term, Vote: message.Vote}); state.Term != 0 && state != n.store.hardState {
		n.store.hardState, request.hardState = state, state
	}
	if message.Snapshot != nil {
		checkpoint, err := protocol.DecodeCheckpoint(message.Snapshot.Data)
		if err != nil {
			n.Fail(fmt.Errorf("cannot decode the leader's snapshot: %w", err))
			return
		}
		n.store.reset(checkpoint)
		n.applied, n.checkpoints = checkpoint, nil
		n.publishMap(checkpoint.Map)
		n.suspendSubscribers()
		request.checkpointType, request.checkpoint = recordSnapshot, &checkpoint
	}
	if len(message.Entries) > 0 {
		n.store.appendEntries(message.Entries)
	}
	if last := len(request.responses) - 1; last >= 0 && request.responses[last].Type == raftpb.MsgStorageAppendResp {
		n.stepRaft(&request.responses[last])
		request.responses = request.responses[:last]
	}
	if len(request.entries) > 0 || len(request.responses) > 0 || request.checkpoint != nil || request.hardState.Term != 0 {
		n.enqueueWrite(request)
	}
}

// deliverMessage routes a response whose state is now durable.
func (n *Node) deliverMessage(message *raftpb.Message) {
	if message.To == n.getRaftID() {
		n.stepRaft(message)
	} else {
		n.sendMessage(message)
	}
}

func (n *Node) sendMessage(message *raftpb.Message) {
	if isVoteRequest(message) && !n.hasReachedVotingFloor() || n.Context.Err() != nil {
		return
	}
	client := n.peers[message.To-1].endpoint.TryConnect()
	isSent := false
	if client != nil && client.QueuedBytes() < maxPeerQueueBytes {
		// Raft uses Vote only in local messages, so between nodes it carries the cluster ID.
		message.Vote = n.identity.ClusterID
		size := message.Size()
		n.messageBuffer = slices.Grow(n.messageBuffer[:0], size)[:size]
		if _, err := message.MarshalToSizedBuffer(n.messageBuffer); err == nil {
			isSent = client.Enqueue(protocol.KindRaft, n.identity.Members[n.memberIndex].Generation, n.messageBuffer)
			n.markDirty(client.Conn)
		}
	}
	if !isSent {
		n.raft.ReportUnreachable(message.To)
	}
	if message.Type == raftpb.MsgSnap {
		// Raft then probes, and sends the snapshot again if it was lost.
		n.raft.ReportSnapshot(message.To, raft.SnapshotFinish)
	}
}

func isVoteRequest(message *raftpb.Message) bool {
	return message.Type == raftpb.MsgVote || message.Type == raftpb.MsgPreVote
}

// receiveMessage steps a message from an identified peer.
func (n *Node) receiveMessage(message *raftpb.Message) {
	if n.raft == nil || isVoteRequest(message) && (logPosition{message.LogTerm, message.Index}).isBefore(n.votingFloor) {
		return
	}
	if message.Type == raftpb.MsgHeartbeat {
		// Raft trusts a heartbeat's commit index, but a delayed one can rest on
		// acknowledgements that this node has forgotten. An entry of the leader's
		// term proves that the logs match up to it.
		if term, err := n.store.Term(message.Commit); err != nil || term != message.Term {
			message.Commit = 0
		}
	}
	n.peers[message.From-1].lastMessageTime = time.Now()
	n.hasHeartbeatResponse = n.hasHeartbeatResponse || message.Type == raftpb.MsgHeartbeatResp
	n.stepRaft(message)
}

// applyEntries applies committed entries. It streams them to the storage nodes before it
// answers the clients, because a client's next read waits for them.
func (n *Node) applyEntries(entries []raftpb.Entry) {
	n.checkLeadership()
	truncationIndex := uint64(0)
	for _, committed := range entries {
		n.applied.Index, n.applied.Term = committed.Index, committed.Term
		entry := protocol.Entry(committed.Data)
		if entry.IsEmpty() {
			continue
		}
		n.applied.Version = entry.Version()
		switch entry.Type() {
		case protocol.EntryTick:
			truncationIndex = max(truncationIndex, entry.TruncationIndex())
			n.recordCheckpoint()
		case protocol.EntryMap:
			clusterMap, err := protocol.DecodeClusterMap(entry.Body())
			if err != nil {
				n.Fail(fmt.Errorf("log entry %d: %w", committed.Index, err))
				return
			}
			n.publishMap(clusterMap)
		}
	}
	n.streamEntries(entries)
	n.truncateLog(truncationIndex)
	if n.leader != nil {
		n.acknowledgeCommits()
	} else if status := n.raft.BasicStatus(); status.RaftState == raft.StateLeader && status.Term == n.applied.Term {
		n.startLeading()
	}
}

func (n *Node) publishMap(clusterMap *protocol.ClusterMap) {
	n.applied.Map, n.encodedMap = clusterMap, nil
	if n.identity.ClusterID == 0 && clusterMap.ClusterID != 0 {
		n.identity.ClusterID = clusterMap.ClusterID
		n.saveIdentity()
	}
}

func (n *Node) recordCheckpoint() {
	if time.Since(n.lastCheckpointTime) < n.config.CheckpointInterval {
		return
	}
	if len(n.checkpoints) == maxCheckpointCount {
		for index := range maxCheckpointCount / 2 {
			n.checkpoints[index] = n.checkpoints[2*index]
		}
		n.checkpoints = n.checkpoints[:maxCheckpointCount/2]
	}
	n.checkpoints, n.lastCheckpointTime = append(n.checkpoints, n.applied), time.Now()
}

// truncateLog drops the entries through the newest checkpoint at or below index.
func (n *Node) truncateLog(index uint64) {
	n.truncationIndex = max(n.truncationIndex, index)
	count := 0
	for count < len(n.checkpoints) && n.checkpoints[count].Index <= index {
		count++
	}
	if count > 0 {
		checkpoint := n.checkpoints[count-1]
		n.checkpoints = slices.Delete(n.checkpoints, 0, count)
		n.store.truncatePrefix(checkpoint)
		n.enqueueWrite(writeRequest{checkpointType: recordTruncation, checkpoint: &checkpoint})
	}
}
