package server

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/adapter/replybudget"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

const (
	// A stream reads no further request while it has this many unanswered
	// commands or this many bytes of unsent responses, or while its connection
	// holds its whole share of the reply budget.
	maxUnansweredCommands = 8192
	maxUnsentBytes        = 32 << 20
	// The same holds while these commands wait for the loop, since admission has not counted them yet.
	maxUnstartedCommands = 128
	maxUnstartedBytes    = 256 << 10
)

// batchTransport is the part of *loopgrpc.Stream that a batchStream uses.
type batchTransport interface {
	Pause()
	Resume()
	BeginMessage() []byte
	SendMessage(buffer []byte)
	SendLongMessage(message []byte)
	GetUnsentBytes() int
	Finish(err error)
	// Post runs function on the stream's loop. Any goroutine may call it.
	Post(function func()) (isQueued bool)
}

// batchStream is one BatchCommands stream. It belongs to an event loop, and never blocks.
type batchStream struct {
	service       *service
	transport     batchTransport
	replies       *replybudget.Account
	clientAddress net.Addr
	ctx           context.Context
	cancel        context.CancelFunc
	// loop is nil while the stream moves to another. Calls that were submitted before then finish on their own loop.
	loop     atomic.Pointer[commandLoop]
	queues   map[*commandLoop]*scheduler.Queue
	commands *scheduler.Queue

	// received holds the commands of the last message that have not been submitted.
	received                       receivedMessage
	unansweredCount                int
	unstartedCount, unstartedBytes int
	output                         batchOutput
	// A wait for the stream's earlier commands or replies is no wait for execution. Otherwise
	// the commands that overload control holds back would keep it active.
	isWaitingForReplies bool
	replyWaitEnd        time.Time
	// isDecoding is set while another goroutine decodes the next message.
	isDecoding, isPaused, isHalfClosed, isEnded bool
}

type receivedMessage struct {
	*tikvpb.BatchCommandsRequest
	nextIndex, commandCount, byteCount int
	// arrivalTime is the earliest time at which it can have reached the adapter.
	arrivalTime, decodingTime time.Time
}

func (s *service) newBatchStream(ctx context.Context, loop *commandLoop, transport batchTransport, replies *replybudget.Account) *batchStream {
	b := &batchStream{service: s, transport: transport, replies: replies, queues: map[*commandLoop]*scheduler.Queue{}}
	b.ctx, b.cancel = context.WithCancel(ctx)
	b.setLoop(loop)
	b.output.waitingCharge.Account, b.output.flush = replies, b.flushResponses
	return b
}

func (b *batchStream) setLoop(loop *commandLoop) {
	if b.queues[loop] == nil {
		b.queues[loop] = loop.NewQueue(b.ctx)
	}
	b.commands = b.queues[loop]
	b.loop.Store(loop)
}

// addMessage takes a request of byteCount bytes. The stream must not be paused.
func (b *batchStream) addMessage(message *tikvpb.BatchCommandsRequest, byteCount int, arrivalTime time.Time) {
	if b.loop.Load().HasBacklog() {
		throttledMessages.Inc()
	}
	// As in TiKV, a request without an id is dropped.
	b.received = receivedMessage{BatchCommandsRequest: message, commandCount: min(len(message.Requests), len(message.RequestIds)),
		byteCount: byteCount, arrivalTime: arrivalTime, decodingTime: time.Now()}
	b.submitCommands()
}

// checkEnums returns the status with which TiKV ends the stream at a message that it cannot decode.
func checkEnums(message *tikvpb.BatchCommandsRequest) error {
	if slices.ContainsFunc(message.Requests, isCommandUndecodable) {
		return status.Error(codes.Canceled, errUnknownEnum.Error())
	}
	return nil
}

func (b *batchStream) isAtLimit() bool {
	unsentBytes := b.output.getUnsentBytes()
	if b.unansweredCount >= maxUnansweredCommands || unsentBytes >= maxUnsentBytes || unsentBytes > 0 && b.replies.IsOverShare(replybudget.MinChargedBytes) {
		b.isWaitingForReplies = true
		return true
	} else if b.isWaitingForReplies {
		b.isWaitingForReplies, b.replyWaitEnd = false, time.Now()
	}
	return b.unstartedBytes >= maxUnstartedBytes || b.unstartedCount >= maxUnstartedCommands
}

// submitCommands passes the received commands to the loop as far as the limits
// allow, and pauses, resumes or finishes the transport. It runs whenever a limit has eased.
func (b *batchStream) submitCommands() {
	if b.isEnded {
		return
	}
	m := &b.received
	for ; m.nextIndex < m.commandCount && !b.isAtLimit(); m.nextIndex++ {
		call := callPool.Get().(*batchCall)
		call.stream, call.loop, call.id, call.request = b, b.loop.Load(), m.RequestIds[m.nextIndex], m.Requests[m.nextIndex]
		call.startTime, call.arrivalTime, call.messageBytes, call.meanRequestBytes = m.decodingTime, m.arrivalTime, m.byteCount, m.byteCount/m.commandCount
		if call.arrivalTime.Before(b.replyWaitEnd) {
			call.arrivalTime = b.replyWaitEnd
		}
		m.Requests[m.nextIndex] = nil
		b.unansweredCount++
		b.unstartedCount++
		b.unstartedBytes += call.meanRequestBytes
		b.commands.Submit(call)
	}
	isSubmitted := m.nextIndex == m.commandCount
	if isSubmitted {
		*m = receivedMessage{}
	}
	switch needsPause := !isSubmitted || b.isDecoding || b.isAtLimit(); {
	case needsPause && !b.isPaused:
		b.isPaused = true
		b.transport.Pause()
	case !needsPause && b.isPaused:
		b.isPaused = false
		b.transport.Resume()
	}
	if b.isHalfClosed && b.unansweredCount == 0 {
		b.end(nil)
	}
}

// recordStart follows the submission of a call of requestBytes.
func (b *batchStream) recordStart(requestBytes int) {
	b.unstartedCount--
	if b.unstartedBytes -= requestBytes; b.isPaused {
		b.submitCommands()
	}
}

// OnHalfClose implements loopgrpc.Handler. The stream ends when all responses have been sent.
func (b *batchStream) OnHalfClose() {
	b.isHalfClosed = true
	b.submitCommands()
}

// end drops the responses that the transport does not have yet.
func (b *batchStream) end(err error) {
	if !b.isEnded {
		b.stopCommands()
		b.transport.Finish(err)
	}
}

// OnClose implements loopgrpc.Handler. Writes that have started go on.
func (b *batchStream) OnClose() {
	b.stopCommands()
	b.output.discard()
}

// stopCommands cancels the running commands and drops the others, because no limit bounds the count of ended streams.
func (b *batchStream) stopCommands() {
	b.isEnded, b.received = true, receivedMessage{}
	b.cancel()
	for _, queue := range b.queues {
		queue.Close()
	}
}
