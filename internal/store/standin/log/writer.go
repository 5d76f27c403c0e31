package log

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wal"
)

// maxGroupBytes bounds one write and fsync, except for a single larger request.
const maxGroupBytes = 8 << 20

// writeRequest is state to make durable, in field order, and the messages that
// promise its durability.
type writeRequest struct {
	hardState      raftpb.HardState
	checkpointType byte
	checkpoint     *protocol.Checkpoint
	entries        []raftpb.Entry
	responses      []raftpb.Message
	byteCount      int
}

// diskWriter syncs requests in groups, in order. The node's mutex guards queue
// and unsyncedBytes; the other fields belong to runWriter.
type diskWriter struct {
	queue         []writeRequest
	unsyncedBytes int
	signal        chan struct{}

	hardState raftpb.HardState
	positions []wal.Position
}

func (n *Node) enqueueWrite(request writeRequest) {
	for _, entry := range request.entries {
		request.byteCount += len(entry.Data)
	}
	n.writer.queue = append(n.writer.queue, request)
	n.writer.unsyncedBytes += request.byteCount
	select {
	case n.writer.signal <- struct{}{}:
	default:
	}
}

func (n *Node) runWriter() {
	var group []writeRequest
	for {
		select {
		case <-n.writer.signal:
		case <-n.Context.Done():
			return
		}
		n.mutex.Lock()
		for group = n.takeGroup(group); len(group) > 0; group = n.takeGroup(group) {
			n.mutex.Unlock()
			if err := n.writeGroup(group); err != nil {
				n.Fail(err)
				return
			}
			n.mutex.Lock()
			obsoleteSegment := n.completeGroup(group)
			n.unlockAndFlush()
			if err := n.store.file.RemoveBefore(obsoleteSegment); err != nil {
				n.Fail(err)
				return
			}
			n.mutex.Lock()
		}
		n.mutex.Unlock()
	}
}

// takeGroup moves the next requests from the queue to the reused slice group.
func (n *Node) takeGroup(group []writeRequest) []writeRequest {
	clear(group)
	queue, count := n.writer.queue, 0
	for byteCount := 0; count < len(queue) && byteCount < maxGroupBytes; count++ {
		byteCount += queue[count].byteCount
	}
	group = append(group[:0], queue[:count]...)
	remainingCount := copy(queue, queue[count:])
	clear(queue[remainingCount:])
	n.writer.queue = queue[:remainingCount]
	return group
}

func (n *Node) writeGroup(group []writeRequest) error {
	file, writer := n.store.file, &n.writer
	if file.IsSegmentFull() {
		if err := file.StartSegment(); err != nil {
			return err
		}
	}
	writer.positions = writer.positions[:0]
	for _, request := range group {
		if request.hardState.Term != 0 {
			writer.hardState = request.hardState
		}
		// A checkpoint lets older segments be removed, so it repeats the vote.
		if request.hardState.Term != 0 || request.checkpoint != nil {
			header := encodeRecordHeader(recordVote, writer.hardState.Term, writer.hardState.Vote)
			file.Append(header[:])
		}
		if request.checkpoint != nil {
			header := encodeRecordHeader(request.checkpointType, request.checkpoint.Term, request.checkpoint.Index)
			writer.positions = append(writer.positions, file.Append(header[:], protocol.EncodeJSON(request.checkpoint)))
		}
		for _, entry := range request.entries {
			header := encodeRecordHeader(recordEntry, entry.Term, entry.Index)
			writer.positions = append(writer.positions, file.Append(header[:], entry.Data))
		}
	}
	startTime := time.Now()
	err := file.Sync()
	if len(writer.positions) > 0 {
		syncSeconds.Observe(time.Since(startTime).Seconds())
	}
	return err
}

// completeGroup releases the responses of a synced group. It returns the segment
// below which nothing is needed any more, or 0.
func (n *Node) completeGroup(group []writeRequest) (obsoleteSegment uint64) {
	positions := n.writer.positions
	var checkpoint *protocol.Checkpoint
	for _, request := range group {
		if request.checkpoint != nil {
			checkpoint, obsoleteSegment, positions = request.checkpoint, positions[0].Segment, positions[1:]
		}
		for _, entry := range request.entries {
			n.store.setPosition(entry.Index, entry.Term, positions[0])
			positions = positions[1:]
		}
		n.writer.unsyncedBytes -= request.byteCount
		writtenBytes.Add(float64(request.byteCount))
	}
	n.releaseResponses(group)
	n.store.evictEntries()
	// The store's checkpoint can be newer than the durable one, whose entries must stay.
	if checkpoint == nil || checkpoint.Index != n.store.checkpoint.Index {
		return 0
	}
	if first := n.store.getSlot(checkpoint.Index + 1); first != nil {
		return min(obsoleteSegment, first.position.Segment)
	}
	return obsoleteSegment
}

// releaseResponses delivers the group's responses, except for acknowledgements
// that the next one supersedes.
func (n *Node) releaseResponses(group []writeRequest) {
	var previous *raftpb.Message
	for _, request := range group {
		for index := range request.responses {
			response := &request.responses[index]
			if previous != nil && !isSupersededBy(previous, response) {
				n.deliverMessage(previous)
			}
			previous = response
		}
	}
	if previous != nil {
		n.deliverMessage(previous)
	}
}

func isSupersededBy(earlier, later *raftpb.Message) bool {
	return earlier.Type == raftpb.MsgAppResp && later.Type == raftpb.MsgAppResp && !earlier.Reject && !later.Reject &&
		earlier.To == later.To && earlier.Term == later.Term && earlier.Index <= later.Index
}
