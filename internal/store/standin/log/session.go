package log

import (
	"errors"
	"fmt"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

// lastSessionID numbers connections in the order in which they are accepted.
var lastSessionID atomic.Uint64

// session serves one connection of a client, a storage node or a peer.
type session struct {
	node *Node
	conn *wire.Conn
	id   uint64
	// hasInput is set when the batch gave Raft something to process.
	hasInput     bool
	isSubscribed bool
	commit       protocol.CommitRequest
}

func (n *Node) newSession(conn *wire.Conn) wire.Handler {
	return &session{node: n, conn: conn, id: lastSessionID.Add(1)}
}

// HandleFrame implements wire.Handler.
func (s *session) HandleFrame(frame wire.Frame) error {
	node := s.node
	switch frame.Kind {
	case protocol.KindRaft:
		return s.handleRaftMessage(frame)
	case protocol.KindCommit, protocol.KindGetReadVersion:
		return s.handleTransactionRequest(frame)
	case protocol.KindSubscribe:
		if s.isSubscribed {
			return errors.New("connection is already subscribed")
		}
		s.isSubscribed = true
		return node.subscribe(s.conn, frame.Payload)
	case protocol.KindDiscover:
		return protocol.ServeJSON(s.conn, frame, node.describe)
	case protocol.KindGetStatus:
		return protocol.ServeJSON(s.conn, frame, node.getStatus)
	case protocol.KindReport:
		return protocol.ServeJSON(s.conn, frame, node.receiveReport)
	case protocol.KindExcludeStorage:
		return protocol.ServeJSON(s.conn, frame, node.excludeStorage)
	case protocol.KindReplaceMember:
		return protocol.ServeJSON(s.conn, frame, node.replaceMember)
	case protocol.KindRecover:
		return protocol.ServeJSON(s.conn, frame, func(state protocol.RecoveryState) (protocol.RecoveryState, error) {
			return node.answerRecovery(s.id, state)
		})
	}
	return fmt.Errorf("a log node does not serve request kind %d", frame.Kind)
}

// EndBatch implements wire.Handler. Requests that arrived together share one append.
func (s *session) EndBatch() {
	if s.hasInput {
		s.hasInput = false
		s.node.mutex.Lock()
		s.node.unlockAndFlush()
	}
}

func (s *session) handleTransactionRequest(frame wire.Frame) error {
	if frame.Kind == protocol.KindCommit {
		if err := s.commit.Decode(frame.Payload); err != nil {
			return err
		}
	} else if len(frame.Payload) != 1 {
		return protocol.ErrMalformed
	}
	destination := caller{s.conn, frame.ID}
	var status wire.Kind
	s.hasInput = true
	s.node.mutex.Lock()
	if frame.Kind == protocol.KindCommit {
		status = s.node.startCommit(destination, &s.commit)
	} else {
		status = s.node.startReadVersion(destination, kv.Priority(frame.Payload[0]))
	}
	s.node.mutex.Unlock()
	if status != protocol.StatusOK {
		countRefusal(status)
		s.conn.Enqueue(status, frame.ID)
	}
	return nil
}

// handleRaftMessage accepts a message only from the current holder of a Raft ID.
// The frame's ID is the sender's member generation.
func (s *session) handleRaftMessage(frame wire.Frame) error {
	var message raftpb.Message
	if err := message.Unmarshal(frame.Payload); err != nil {
		return err
	}
	node := s.node
	if message.From < 1 || message.From > protocol.MemberCount || message.From == node.getRaftID() ||
		message.To != node.getRaftID() || raft.IsLocalMsg(message.Type) || message.Type == raftpb.MsgProp {
		return fmt.Errorf("unexpected Raft message %s from %d to %d", message.Type, message.From, message.To)
	}
	s.hasInput = true
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if protocol.IsOtherCluster(message.Vote, node.identity.ClusterID) {
		return fmt.Errorf("peer belongs to cluster %x, this node to cluster %x", message.Vote, node.identity.ClusterID)
	}
	if frame.ID != node.identity.Members[message.From-1].Generation {
		return nil
	}
	if s.id < node.peers[message.From-1].minSessionID {
		return fmt.Errorf("member %d has restarted since it opened session %d", message.From-1, s.id)
	}
	node.receiveMessage(&message)
	return nil
}
