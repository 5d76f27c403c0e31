package witnessclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"time"

	"github.com/parvane/kvbridge/internal/format/witnessproto"
)

const (
	// Up to these bounds the batches in flight fit in any socket's send buffer, so that a write cannot block.
	maxDirectBatchCount, maxDirectBytes = 8, 8 << 10
	// batchOverheadBytes and entryOverheadBytes bound what the encoding and TLS add.
	batchOverheadBytes, entryOverheadBytes = 128, 16
)

var (
	errTimeout  = fmt.Errorf("no response within %v", responseTimeout)
	errReplaced = errors.New("the member has registered another boot")
)

// session is one stream to one boot of a witness. Its first batch repeats every unreleased
// entry, and by then the member's earlier sessions count no acknowledgement. So a witness
// that has received a batch needs nothing from its disk, which may be old.
type session struct {
	client      *Client
	member      witnessproto.Member
	memberIndex int
	cancel      context.CancelFunc
	hasWork     chan struct{}

	// Client.mutex guards these. nextIndex is that of the first entry that was not sent.
	nextIndex, sentFloor uint64
	// inFlight lists the batches after the first syncedCount.
	inFlight    []sentBatch
	syncedCount uint64
	latency     medianEstimate
	// lastEntryTime is when the last batch with an entry was sent.
	lastEntryTime time.Time
	// idleStream is nil while sendBatches uses the stream and request.
	idleStream witnessproto.Stream
	request    witnessproto.Message
}

// sentBatch has the entries in [startIndex, endIndex) that were unreleased at sendTime.
type sentBatch struct {
	startIndex, endIndex uint64
	sendTime             time.Time
	byteCount            int
}

// startSession requires the mutex.
func (c *Client) startSession(ctx context.Context, memberIndex int) *session {
	s := &session{client: c, member: c.registry.Members[memberIndex], memberIndex: memberIndex, hasWork: make(chan struct{}, 1)}
	s.request = witnessproto.Message{ClusterID: c.registry.ClusterID, BootID: s.member.BootID, Batch: witnessproto.Batch{Incarnation: c.incarnation}}
	ctx, s.cancel = context.WithCancel(ctx)
	s.wakeSender()
	c.goroutines.Go(func() {
		err := s.run(ctx)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		s.end(cmp.Or(ctx.Err(), err))
	})
	return s
}

func (s *session) run(ctx context.Context) error {
	limited, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
	connection, err := s.client.config.DialSocket(limited, s.member.Address)
	if err != nil {
		return err
	}
	stream, err := witnessproto.OpenSocket(ctx, connection)
	if err != nil {
		return err
	}
	s.client.goroutines.Go(func() { s.sendBatches(ctx, stream) })
	return s.receiveResponses(stream)
}

// isCurrent requires Client.mutex.
func (s *session) isCurrent() bool {
	return s.client.sessions[s.memberIndex] == s
}

// end requires Client.mutex.
func (s *session) end(cause error) {
	if s.cancel(); !s.isCurrent() {
		return
	}
	s.client.sessions[s.memberIndex] = nil
	// A witness that refuses every entry is not logged at each reconnection.
	if s.syncedCount > 1 && !errors.Is(cause, context.Canceled) {
		slog.Warn("stream to a lock witness has ended", "member", s.member.Name, "error", cause)
	}
}

func (s *session) wakeSender() {
	select {
	case s.hasWork <- struct{}{}:
	default:
	}
}

// isLate reports whether a batch has taken twice the usual time. It requires Client.mutex.
func (s *session) isLate(now time.Time) bool {
	return len(s.inFlight) > 0 && now.Sub(s.inFlight[0].sendTime) > 2*s.latency.value
}

// flush sends the next batch, on the caller's thread unless that could block. It requires
// Client.mutex. Like sendBatches, it leaves the stream's error to receiveResponses.
func (s *session) flush() {
	if !s.canSendWithoutBlocking() {
		s.wakeSender()
	} else if s.takeBatch() {
		_ = s.idleStream.Send(s.request)
		clear(s.request.Batch.Entries)
	}
}

// canSendWithoutBlocking requires Client.mutex.
func (s *session) canSendWithoutBlocking() bool {
	if s.idleStream == nil || len(s.inFlight) >= maxDirectBatchCount {
		return false
	}
	byteCount := s.countUnsentBytes()
	for _, batch := range s.inFlight {
		byteCount += batch.byteCount
	}
	return byteCount <= maxDirectBytes
}

// sendBatches sends the batches that flush does not.
func (s *session) sendBatches(ctx context.Context, stream witnessproto.Stream) {
	mutex := &s.client.mutex
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.hasWork:
		}
		mutex.Lock()
		s.idleStream = nil
		hasBatch := s.takeBatch()
		if mutex.Unlock(); hasBatch && stream.Send(s.request) != nil {
			return
		}
		clear(s.request.Batch.Entries)
		mutex.Lock()
		s.idleStream = stream
		mutex.Unlock()
	}
}

// countUnsentBytes bounds the size of the next batch. It requires Client.mutex.
func (s *session) countUnsentBytes() int {
	c, byteCount := s.client, batchOverheadBytes
	for _, entry := range c.pending[max(s.nextIndex, c.floor)-c.floor:] {
		byteCount += entryOverheadBytes + len(entry.data)
	}
	return byteCount
}

// takeBatch fills s.request. It returns false if the witness was sent every entry and the current floor. It requires Client.mutex.
func (s *session) takeBatch() bool {
	c, batch := s.client, &s.request.Batch
	sent := sentBatch{startIndex: max(s.nextIndex, c.floor), endIndex: c.getNextIndex(), sendTime: time.Now(), byteCount: s.countUnsentBytes()}
	if sent.startIndex == sent.endIndex && s.sentFloor == c.floor {
		return false
	}
	batch.Floor, batch.Entries = c.floor, batch.Entries[:0]
	for index := sent.startIndex; index < sent.endIndex; index++ {
		if data := c.pending[index-c.floor].data; data != nil {
			batch.Entries, s.lastEntryTime = append(batch.Entries, witnessproto.Entry{Index: index, Data: data}), sent.sendTime
		}
	}
	s.nextIndex, s.sentFloor, s.inFlight = sent.endIndex, c.floor, append(s.inFlight, sent)
	return true
}

func (s *session) receiveResponses(stream witnessproto.Stream) error {
	var callbacks []func()
	for {
		response, err := stream.Receive()
		if err != nil {
			return err
		}
		callbacks = s.acknowledge(response.SyncedCount, callbacks[:0])
		for _, onDurable := range callbacks {
			onDurable()
		}
		clear(callbacks)
	}
}

// acknowledge appends to callbacks those of the entries that now have a quorum.
func (s *session) acknowledge(syncedCount uint64, callbacks []func()) []func() {
	c := s.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for ; s.isCurrent() && s.syncedCount < syncedCount && len(s.inFlight) > 0; s.syncedCount++ {
		batch := s.inFlight[0]
		// The first batch waits for a store read, and an empty one for no sync.
		if s.inFlight = s.inFlight[1:]; s.syncedCount > 0 && batch.startIndex < batch.endIndex {
			latency := time.Since(batch.sendTime)
			s.latency.addSample(latency)
			batchSeconds.Observe(latency.Seconds())
		}
		for index := max(batch.startIndex, c.floor); index < batch.endIndex; index++ {
			entry := &c.pending[index-c.floor]
			if entry.onDurable == nil {
				continue
			}
			if entry.acknowledgements |= 1 << s.memberIndex; bits.OnesCount64(entry.acknowledgements) >= c.registry.GetQuorum() {
				callbacks, entry.onDurable = append(callbacks, entry.onDurable), nil
			}
		}
	}
	return callbacks
}
