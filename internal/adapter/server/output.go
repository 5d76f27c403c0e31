package server

import (
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/parvane/kvbridge/internal/adapter/replybudget"
)

const (
	// maxResponsesPerMessage is TiKV's limit.
	maxResponsesPerMessage = 128
	// maxLoopEncodingBytes bounds the message that the loop decodes, and the response that it encodes.
	maxLoopEncodingBytes = 128 << 10

	healthFeedbackInterval = time.Second
)

// batchOutput holds the responses of a batchStream until they have been sent.
type batchOutput struct {
	// waiting is the next message, and waitingBytes the length of its responses.
	waiting       tikvpb.BatchCommandsResponse
	waitingCalls  []*batchCall
	waitingBytes  int
	waitingCharge replybudget.Unsent
	lastFeedback  time.Time
	// queued lists the messages that the transport has, and queuedBytes is their length.
	queued      []queuedMessage
	queuedBytes int
	// flush is flushResponses as a value, which is allocated once.
	flush           func()
	isFlushDeferred bool
}

type queuedMessage struct {
	byteCount, responseCount int
	charge                   replybudget.Unsent
}

func (o *batchOutput) getUnsentBytes() int { return o.waitingBytes + o.queuedBytes }

func (o *batchOutput) discard() {
	o.waitingCharge.Release()
	for index := range o.queued {
		o.queued[index].charge.Release()
	}
	*o = batchOutput{}
}

// addResponse takes a finished call. The short responses of one iteration share a message.
func (b *batchStream) addResponse(call *batchCall) {
	o := &b.output
	if call.streamErr != nil {
		b.end(call.streamErr)
	}
	if b.isEnded {
		call.charge.Release()
		return
	}
	b.loop.Load().recordLatency(call.latency)
	if call.encoded != nil {
		b.transport.SendLongMessage(call.encoded)
		b.recordMessage(1, call.charge)
		return
	}
	o.waiting.RequestIds, o.waiting.Responses = append(o.waiting.RequestIds, call.id), append(o.waiting.Responses, &call.response)
	o.waitingCalls, o.waitingBytes = append(o.waitingCalls, call), o.waitingBytes+call.responseBytes
	if o.waitingCharge.Merge(&call.charge); call.response.GetGetHealthFeedback() != nil {
		o.lastFeedback = time.Time{}
	}
	if len(o.waiting.Responses) == maxResponsesPerMessage || o.waitingBytes >= maxLoopEncodingBytes {
		b.sendWaiting()
	} else if !o.isFlushDeferred {
		o.isFlushDeferred = true
		b.loop.Load().Defer(o.flush)
	}
}

func (b *batchStream) flushResponses() {
	if b.output.isFlushDeferred = false; len(b.output.waiting.Responses) > 0 && !b.isEnded {
		b.sendWaiting()
	}
}

func (b *batchStream) sendWaiting() {
	o := &b.output
	if time.Since(o.lastFeedback) >= healthFeedbackInterval {
		o.waiting.HealthFeedback, o.lastFeedback = b.service.makeHealthFeedback(), time.Now()
	}
	buffer := appendMessage(b.transport.BeginMessage(), &o.waiting)
	b.transport.SendMessage(buffer)
	o.waitingCharge.Add(len(buffer) - o.waitingBytes)
	o.waitingCharge.ChargeRemainder()
	b.recordMessage(len(o.waiting.Responses), o.waitingCharge)
	for _, call := range o.waitingCalls {
		call.recycle()
	}
	clear(o.waitingCalls)
	clear(o.waiting.Responses)
	o.waiting = tikvpb.BatchCommandsResponse{Responses: o.waiting.Responses[:0], RequestIds: o.waiting.RequestIds[:0]}
	o.waitingCalls, o.waitingBytes, o.waitingCharge = o.waitingCalls[:0], 0, replybudget.Unsent{Account: b.replies}
}

func appendMessage(buffer []byte, message *tikvpb.BatchCommandsResponse) []byte {
	size := message.Size()
	buffer = slices.Grow(buffer, size)[:len(buffer)+size]
	_, _ = message.MarshalToSizedBuffer(buffer) // It fills the end of buffer. The generated code of responses cannot fail.
	return buffer
}

// recordMessage follows the sending of a message.
func (b *batchStream) recordMessage(responseCount int, charge replybudget.Unsent) {
	o, queuedBytes := &b.output, b.transport.GetUnsentBytes()
	o.queued, o.queuedBytes = append(o.queued, queuedMessage{queuedBytes - o.queuedBytes, responseCount, charge}), queuedBytes
}

// releaseSentMessages runs whenever the transport's unsent bytes have fallen.
func (b *batchStream) releaseSentMessages() {
	o, unsentBytes, sentCount := &b.output, b.transport.GetUnsentBytes(), 0
	for ; o.queuedBytes > unsentBytes; sentCount++ {
		message := &o.queued[sentCount]
		sentBytes := min(message.byteCount, o.queuedBytes-unsentBytes)
		o.queuedBytes -= sentBytes
		if message.byteCount -= sentBytes; message.byteCount > 0 {
			break
		}
		b.unansweredCount -= message.responseCount
		message.charge.Release()
	}
	if sentCount == len(o.queued) {
		o.queued = o.queued[:0]
	} else {
		o.queued = o.queued[sentCount:]
	}
	b.submitCommands()
}
