package log

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/parvane/kvbridge/internal/store/standin/process"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

// scriptedPeer answers recovery requests with a fixed state and collects Raft messages.
type scriptedPeer struct {
	conn     *wire.Conn
	state    protocol.RecoveryState
	messages chan<- raftpb.Message
}

func (p scriptedPeer) HandleFrame(frame wire.Frame) error {
	if frame.Kind == protocol.KindRecover {
		return protocol.ServeJSON(p.conn, frame, func(request protocol.RecoveryState) (protocol.RecoveryState, error) {
			p.state.Members = request.Members
			return p.state, nil
		})
	}
	var message raftpb.Message
	err := message.Unmarshal(frame.Payload)
	p.messages <- message
	return err
}

func (scriptedPeer) EndBatch() {}

// recoveredNode has an empty disk. Its peer 2 is in term 7 with a log through
// entry 50 of term 5, and its peer 3 has an older log.
type recoveredNode struct {
	*Node
	t        *testing.T
	messages chan raftpb.Message
}

func startRecoveredNode(t *testing.T) recoveredNode {
	t.Parallel()
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(cancel)
	started := recoveredNode{t: t, messages: make(chan raftpb.Message, 1000)}
	config := Config{Environment: process.Environment{DataDirectory: "/data", FS: vfs.NewMem()}, SegmentBytes: 1 << 20}
	for _, state := range []protocol.RecoveryState{{}, {MemberIndex: 1, Term: 7, LastTerm: 5, LastIndex: 50}, {MemberIndex: 2, Term: 5, LastTerm: 5, LastIndex: 40}} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		if config.Peers = append(config.Peers, listener.Addr().String()); state.MemberIndex == 0 {
			config.Listener, config.Address = listener, listener.Addr().String()
		} else {
			go wire.Serve(ctx, listener, func(conn *wire.Conn) wire.Handler { return scriptedPeer{conn, state, started.messages} })
		}
	}
	var err error
	started.Node, err = Start(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, started.Close()) })
	require.Eventually(t, func() bool {
		started.mutex.Lock()
		defer started.mutex.Unlock()
		return started.raft != nil
	}, time.Minute, time.Millisecond)
	return started
}

func (n recoveredNode) requestVote(from, term, lastIndex uint64) {
	n.mutex.Lock()
	defer n.unlockAndFlush()
	n.receiveMessage(&raftpb.Message{Type: raftpb.MsgVote, From: from, To: 1, Term: term, LogTerm: 5, Index: lastIndex})
}

func (n recoveredNode) requireVoteResponse(to, term uint64, isRejected bool) {
	require.Equal(n.t, raftpb.Message{Type: raftpb.MsgVoteResp, From: 1, To: to, Term: term, Reject: isRejected}, <-n.messages)
}

func TestRecoveredNodeGivesUpVoteInHighestTerm(t *testing.T) {
	node := startRecoveredNode(t)
	node.requestVote(2, 7, 50)
	node.requireVoteResponse(2, 7, true)
	node.requestVote(2, 8, 50)
	node.requireVoteResponse(2, 8, false)
}

func TestRecoveredNodeVotesOnlyForNewestLog(t *testing.T) {
	node := startRecoveredNode(t)
	node.requestVote(3, 8, 40)
	node.requestVote(2, 8, 50)
	node.requireVoteResponse(2, 8, false)
}

func TestRecoveredNodeIgnoresCommitIndexOfDelayedHeartbeat(t *testing.T) {
	node := startRecoveredNode(t)
	node.mutex.Lock()
	defer node.unlockAndFlush()
	node.receiveMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat, From: 2, To: 1, Term: 7, Commit: 50})
	require.EqualValues(t, 1, node.raft.BasicStatus().Commit)
}

func TestRecoveredNodeDoesNotCampaignBeforeItHasNewestLog(t *testing.T) {
	node := startRecoveredNode(t)
	node.mutex.Lock()
	require.NoError(t, node.raft.Campaign())
	node.unlockAndFlush()
	// A campaign's request to this peer would precede the response on the same connection.
	node.requestVote(2, 8, 50)
	node.requireVoteResponse(2, 8, false)
	require.False(t, node.IsReady())
}
