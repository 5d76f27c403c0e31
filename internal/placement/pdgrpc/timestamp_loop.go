package pdgrpc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/loopgrpc"
	"github.com/parvane/kvbridge/internal/placement/coordinator"
	"github.com/parvane/kvbridge/internal/placement/election"
)

const (
	tsoMethod = "/pdpb.PD/Tso"
	// maxInlineRequestBytes is ample for a client's request. A longer one may have to wait for the decoding budget.
	maxInlineRequestBytes = 512
	// maxUnsentBytes stops the requests of a client that does not read its responses.
	maxUnsentBytes = 64 << 10
)

// TimestampLoop serves Tso streams on an event loop. The requests of one iteration share a
// confirmation. Any request that must wait for more takes the blocking path on a goroutine.
type TimestampLoop struct {
	service *pdService
	post    func(func()) bool
	// next collects the requests of this iteration.
	next        *timestampBatch
	freeBatches []*timestampBatch
}

// NewTimestampLoop takes loopgrpc.Loop.Post. The result implements loopgrpc.Service.
func NewTimestampLoop(node *coordinator.Coordinator, post func(func()) bool) *TimestampLoop {
	l := &TimestampLoop{service: newPDService(node), post: post}
	l.next = l.takeBatch()
	return l
}

// OpenStream leaves forwarding, in both directions, to the Forwarder.
func (l *TimestampLoop) OpenStream(stream *loopgrpc.Stream, header loopgrpc.Header) loopgrpc.Handler {
	if header.Method != tsoMethod {
		return nil
	}
	if fields := header.GetMetadata(); cmp.Or(fields[forwardedHostKey]...) != "" || fields[forwarderNameKey] != nil {
		return nil
	}
	handler := &tsoHandler{loop: l, stream: stream}
	handler.ctx, handler.cancel = context.WithCancel(context.Background())
	stream.SetSentCallback(handler.resumeIfReady)
	return handler
}

// OnBatchEnd starts the confirmation for the requests of the iteration.
func (l *TimestampLoop) OnBatchEnd() {
	batch := l.next
	if len(batch.handlers) == 0 {
		return
	}
	l.next, batch.startTime = l.takeBatch(), time.Now()
	if batch.leadership, batch.err = l.service.node.GetLeadership(); batch.err != nil {
		batch.answerRequests()
	} else {
		batch.leadership.StartConfirmation(batch.onConfirmation)
	}
}

// timestampBatch is requests that have arrived before one confirmation.
type timestampBatch struct {
	loop       *TimestampLoop
	handlers   []*tsoHandler
	startTime  time.Time
	leadership *coordinator.Leadership
	// err is the result of the confirmation.
	err            error
	onConfirmation func(error)
}

func (l *TimestampLoop) takeBatch() *timestampBatch {
	if count := len(l.freeBatches); count > 0 {
		batch := l.freeBatches[count-1]
		l.freeBatches = l.freeBatches[:count-1]
		return batch
	}
	batch := &timestampBatch{loop: l}
	answerRequests := batch.answerRequests
	batch.onConfirmation = func(err error) {
		batch.err = err
		l.post(answerRequests)
	}
	return batch
}

func (b *timestampBatch) answerRequests() {
	for _, handler := range b.handlers {
		if b.err == nil {
			if timestamp, isAllocated := b.leadership.AllocateConfirmed(handler.request.Count); isAllocated {
				handler.sendResponse(timestamp, nil)
				continue
			}
		}
		go handler.serveBlocking(b.startTime, nil)
	}
	clear(b.handlers)
	b.handlers, b.leadership = b.handlers[:0], nil
	b.loop.freeBatches = append(b.loop.freeBatches, b)
}

// tsoHandler has at most one request at a time, so its responses keep their order.
type tsoHandler struct {
	loop    *TimestampLoop
	stream  *loopgrpc.Stream
	ctx     context.Context
	cancel  context.CancelFunc
	request pdpb.TsoRequest
	header  pdpb.RequestHeader
	// hasRequest is set until the response is queued.
	hasRequest, isPaused bool
}

// OnMessage implements loopgrpc.Handler.
func (h *tsoHandler) OnMessage(message []byte) {
	h.hasRequest, h.isPaused = true, true
	h.stream.Pause()
	h.loop.service.node.RecordTimestampRequest("")
	h.header = pdpb.RequestHeader{}
	h.request = pdpb.TsoRequest{Header: &h.header}
	if len(message) > maxInlineRequestBytes || h.request.Unmarshal(message) != nil {
		go h.serveBlocking(time.Now(), bytes.Clone(message))
	} else if _, err := h.loop.service.checkTsoRequest(&h.request); err != nil {
		h.stream.Finish(convertTsoError(err))
	} else {
		h.loop.next.handlers = append(h.loop.next.handlers, h)
	}
}

// serveBlocking answers h.request or, unless it is nil, the undecoded message.
func (h *tsoHandler) serveBlocking(startTime time.Time, message []byte) {
	var timestamp election.Timestamp
	err := h.decodeRequest(message)
	if err == nil {
		ctx, cancel := context.WithDeadline(h.ctx, startTime.Add(election.RenewalWaitTimeout))
		defer cancel()
		if timestamp, err = h.loop.service.serveTsoRequest(ctx, &h.request); errors.Is(err, context.DeadlineExceeded) {
			err = election.ErrNotLeader
		}
	}
	h.loop.post(func() { h.sendResponse(timestamp, convertTsoError(err)) })
}

func (h *tsoHandler) decodeRequest(message []byte) error {
	if message == nil {
		return nil
	}
	request := &pdpb.TsoRequest{}
	err := transport.AdmitMessage(request, message)
	if err == nil {
		err = request.Unmarshal(message)
	}
	if err != nil {
		return status.Errorf(codes.Internal, "grpc: failed to unmarshal the received message: %v", err)
	}
	h.request = *request
	return nil
}

func (h *tsoHandler) sendResponse(timestamp election.Timestamp, err error) {
	if err != nil {
		h.stream.Finish(err)
		return
	}
	countTimestamps(h.request.Count)
	response := pdpb.TsoResponse{Header: h.loop.service.header, Count: h.request.Count, Timestamp: convertTimestamp(timestamp)}
	prefix, size := h.stream.BeginMessage(), response.Size()
	buffer := slices.Grow(prefix, size)[:len(prefix)+size]
	_, _ = response.MarshalToSizedBuffer(buffer[len(prefix):]) // These fields cannot fail.
	h.stream.SendMessage(buffer)
	h.hasRequest = false
	h.resumeIfReady()
}

func (h *tsoHandler) resumeIfReady() {
	if h.isPaused && !h.hasRequest && h.stream.GetUnsentBytes() < maxUnsentBytes {
		h.isPaused = false
		h.stream.Resume()
	}
}

// OnHalfClose implements loopgrpc.Handler. A paused stream does not get it.
func (h *tsoHandler) OnHalfClose() { h.stream.Finish(nil) }

// OnClose implements loopgrpc.Handler.
func (h *tsoHandler) OnClose() { h.cancel() }
