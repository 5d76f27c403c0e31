package log

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/parvane/kvbridge/internal/standin/wire"
)

const (
	// standbyDelay is how long appends for the standby collect. It bounds the time
	// that a commit loses when the other follower or the leader's disk stalls.
	standbyDelay = 2 * time.Millisecond
	// maxStandbyQueueBytes is the size at which a batch is sent without further delay.
	maxStandbyQueueBytes = 256 << 10
)

// standbyState is guarded by the node's mutex.
//
// A commit needs the leader and one follower. The other follower, the standby,
// receives the same appends in batches, which saves most of its syncs and
// messages; see journal/log-commit-path.md.
type standbyState struct {
	raftID uint64
	// acknowledged is the highest position that a follower has acknowledged.
	acknowledged logPosition
	// delayedConn holds delayed appends, and a timer is set to flush it. It can be nil.
	delayedConn *wire.Conn
}

// observeAcknowledgement makes the follower that was not the first to acknowledge
// an entry the standby, so that a stalled or lost follower delays commits only once.
func (n *Node) observeAcknowledgement(message *raftpb.Message) {
	standby, position := &n.standby, logPosition{message.Term, message.Index}
	if message.Type != raftpb.MsgAppResp || message.Reject || !standby.acknowledged.isBefore(position) {
		return
	}
	if message.From == standby.raftID && standby.delayedConn != nil {
		n.markDirty(standby.delayedConn)
		standby.delayedConn = nil
	}
	const raftIDSum = 1 + 2 + 3
	standby.acknowledged, standby.raftID = position, raftIDSum-n.getRaftID()-message.From
}

// scheduleFlush arranges that message, which is enqueued on conn, is sent.
func (n *Node) scheduleFlush(message *raftpb.Message, conn *wire.Conn) {
	standby := &n.standby
	// A lone commit takes whichever follower is faster. A storage node that streams
	// from the standby would lag by the delay.
	mayDelay := n.leader != nil && len(n.leader.commits) > 1 && n.applied.Map.IsStreamedFromLeader()
	if !mayDelay || message.Type != raftpb.MsgApp || message.To != standby.raftID || conn.QueuedBytes() > maxStandbyQueueBytes {
		n.markDirty(conn)
		return
	}
	if standby.delayedConn == conn {
		return
	}
	standby.delayedConn = conn
	time.AfterFunc(standbyDelay, func() {
		n.mutex.Lock()
		if standby.delayedConn == conn {
			standby.delayedConn = nil
		}
		n.mutex.Unlock()
		conn.Flush()
	})
}
