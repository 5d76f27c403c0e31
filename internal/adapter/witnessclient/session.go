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

var (
	errTimeout  = fmt.Errorf("no response within %v", responseTimeout)
	errReplaced = errors.New("the member has registered another boot")
)

// session is one stream to one boot of a witness. Its first batch repeats every unreleased
// entry, and by then the member's earlier sessions count no acknowledgement. So a witness
// that has received a batch needs nothing from its disk, which may be old.
type session struct {
	client      *Client
	clusterID   uint64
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
}

// sentBatch has the entries in [startIndex, endIndex) that were unreleased at sendTime.
type sentBatch struct {
	startIndex, endIndex uint64
	sendTime             time.Time
}

// startSession requires the mutex.
func (c *Client) startSession(ctx context.Context, memberIndex int) *session {
	s := &session{client: c, clusterID: c.registry.ClusterID, member: c.registry.Members[memberIndex], memberIndex: memberIndex, hasWork: make(chan struct{}, 1)}
	ctx, s.cancel = context.WithCancel(ctx)
	s.wakeSender()
	c.goroutines.Go(func() {
		err := c.callWitness(ctx, s.member, witnessproto.AppendMethod, func(stream witnessproto.Stream) error {
			c.goroutines.Go(func() { s.sendBatches(ctx, stream) })
			return s.receiveResponses(stream)
		})
		c.mutex.Lock()
		defer c.mutex.Unlock()
		s.end(cmp.Or(ctx.Err(), err))
	})
	return s
}

// callWitness uses a new connection, because an earlier one may lead to a process that is gone.
func (c *Client) callWitness(ctx context.Context, member witnessproto.Member, method witnessproto.Method, run func(witnessproto.Stream) error) error {
	connection, err := c.config.Dial(member.Address)
	if err != nil {
		return err
	}
	defer connection.Close()
	stream, err := witnessproto.OpenStream(ctx, connection, method)
	if err != nil {
		return err
	}
	return run(stream)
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

// sendBatches leaves the stream's error to receiveResponses.
func (s *session) sendBatches(ctx context.Context, stream witnessproto.Stream) {
	request := witnessproto.Message{ClusterID: s.clusterID, BootID: s.member.BootID, Batch: witnessproto.Batch{Incarnation: s.client.incarnation}}
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.hasWork:
		}
		if s.takeBatch(&request.Batch) && stream.Send(request) != nil {
			return
		}
		clear(request.Batch.Entries)
	}
}

// takeBatch returns false if the witness was sent every entry and the current floor.
func (s *session) takeBatch(batch *witnessproto.Batch) bool {
	c := s.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sent := sentBatch{startIndex: max(s.nextIndex, c.floor), endIndex: c.getNextIndex(), sendTime: time.Now()}
	if sent.startIndex == sent.endIndex && s.sentFloor == c.floor {
		return false
	}
	batch.Floor, batch.Entries = c.floor, batch.Entries[:0]
	for index := sent.startIndex; index < sent.endIndex; index++ {
		if data := c.pending[index-c.floor].data; data != nil {
			batch.Entries = append(batch.Entries, witnessproto.Entry{Index: index, Data: data})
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
