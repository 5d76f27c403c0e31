package log

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wal"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

const (
	// maxSubscriberQueueBytes bounds a subscriber's send queue. At the bound it
	// is served from the retained log at its own pace.
	maxSubscriberQueueBytes = 16 << 20
	catchUpBatchBytes       = 1 << 20
)

// subscriber is a storage node that follows the committed log.
//
// While it is in Node.subscribers, applyEntries writes to it directly. Otherwise
// a catchUp goroutine owns it.
type subscriber struct {
	conn *wire.Conn
	node protocol.NodeID
	// index is the last entry that was sent or skipped.
	index uint64
	// firstIndex is always sent, because the storage node compares it with its last entry.
	firstIndex uint64
}

func (n *Node) subscribe(conn *wire.Conn, payload []byte) error {
	var request protocol.SubscribeRequest
	if err := json.Unmarshal(payload, &request); err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.identity.ClusterID != 0 && request.ClusterID != n.identity.ClusterID {
		return fmt.Errorf("subscriber belongs to cluster %x, this node to cluster %x", request.ClusterID, n.identity.ClusterID)
	}
	n.startCatchUp(&subscriber{conn: conn, node: request.Node, index: request.Index, firstIndex: request.Index + 1})
	return nil
}

func (n *Node) startCatchUp(target *subscriber) {
	n.Tasks.Go(func() { n.catchUp(target) })
}

// suspendSubscribers is for a snapshot, which skips entries that they have not seen.
func (n *Node) suspendSubscribers() {
	for _, target := range n.subscribers {
		n.startCatchUp(target)
	}
	n.subscribers = nil
}

// streamEntries sends newly applied entries to the subscribers that are up to date.
func (n *Node) streamEntries(entries []raftpb.Entry) {
	n.subscribers = slices.DeleteFunc(n.subscribers, func(target *subscriber) bool {
		if target.conn.IsClosed() {
			return true
		}
		if target.conn.QueuedBytes() > maxSubscriberQueueBytes {
			n.startCatchUp(target)
			return true
		}
		n.entryParts = target.enqueueEntries(entries, n.entryParts)
		n.markDirty(target.conn)
		return false
	})
}

// enqueueEntries skips commits without a block for the subscriber, except the
// last, whose version it needs. It returns the scratch slice parts.
func (s *subscriber) enqueueEntries(entries []raftpb.Entry, parts [][]byte) [][]byte {
	for position, committed := range entries {
		entry := protocol.Entry(committed.Data)
		if committed.Index <= s.index {
			continue
		}
		s.index = committed.Index
		if entry.IsEmpty() {
			continue
		}
		parts = protocol.AppendEntryParts(parts[:0], entry, s.node)
		if len(parts) > 1 || entry.Type() != protocol.EntryCommit || position == len(entries)-1 || committed.Index == s.firstIndex {
			s.conn.Enqueue(protocol.KindEntry, committed.Index, parts...)
		}
	}
	return parts
}

func (n *Node) catchUp(target *subscriber) {
	for !target.conn.IsClosed() && target.conn.WaitForQueue(n.Context, catchUpBatchBytes) == nil {
		slots := n.takeCatchUpBatch(target)
		if len(slots) == 0 {
			target.conn.Flush()
			return
		}
		entries := make([]raftpb.Entry, 0, len(slots))
		for _, stored := range slots {
			data, err := n.store.readData(stored)
			if errors.Is(err, wal.ErrRemoved) {
				break
			} else if err != nil {
				n.Fail(err)
				return
			}
			entries = append(entries, raftpb.Entry{Index: target.index + uint64(len(entries)) + 1, Data: data})
		}
		target.enqueueEntries(entries, nil)
		target.conn.Flush()
	}
}

// takeCatchUpBatch returns copies of the subscriber's next slots. If there are
// none, it hands the subscriber to applyEntries.
func (n *Node) takeCatchUpBatch(target *subscriber) (slots []slot) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if checkpoint := n.store.checkpoint; target.index < checkpoint.Index {
		target.conn.Enqueue(protocol.KindCheckpoint, checkpoint.Index, protocol.EncodeJSON(checkpoint))
		target.index = checkpoint.Index
	}
	if target.index >= n.applied.Index {
		n.subscribers = slices.DeleteFunc(n.subscribers, func(other *subscriber) bool { return other.conn.IsClosed() })
		n.subscribers = append(n.subscribers, target)
		return nil
	}
	for index, byteCount := target.index+1, 0; index <= n.applied.Index && byteCount < catchUpBatchBytes; index++ {
		stored := *n.store.getSlot(index)
		slots, byteCount = append(slots, stored), byteCount+stored.length+entryRecordHeaderBytes
	}
	return slots
}
