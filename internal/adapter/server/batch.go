package server

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/coprocessor"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/adapter/replybudget"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/base/transport"
)

const (
	// maxResponsesPerMessage is TiKV's limit.
	maxResponsesPerMessage = 128
	// A stream reads no further request while it has this many unanswered
	// commands or this many bytes of unsent responses, or while its connection
	// holds its whole share of the reply budget.
	maxUnansweredCommands = 8192
	maxUnsentBytes        = 32 << 20

	healthFeedbackInterval = time.Second
)

// batchStream is one BatchCommands stream. Its commands run concurrently, and
// the goroutine that finds no send in progress sends the waiting responses.
type batchStream struct {
	service  *service
	stream   tikvpb.Tikv_BatchCommandsServer
	ctx      context.Context
	cancel   context.CancelCauseFunc
	replies  *replybudget.Account
	commands *scheduler.Queue
	// isFlushDeferred belongs to the loop.
	isFlushDeferred bool

	mutex sync.Mutex
	// progress is signalled when responses have been sent.
	progress         sync.Cond
	unansweredCount  int
	unsentBytes      int
	waitingCharge    replybudget.Unsent
	waiting, sending tikvpb.BatchCommandsResponse
	isSending        bool
	isFeedbackDue    bool
	lastFeedback     time.Time
}

// BatchCommands implements tikvpb.TikvServer.
func (s *service) BatchCommands(stream tikvpb.Tikv_BatchCommandsServer) error {
	b := &batchStream{service: s, stream: stream}
	b.replies = getClient(stream.Context()).replies
	b.waitingCharge.Account = b.replies
	b.progress.L = &b.mutex
	b.ctx, b.cancel = context.WithCancelCause(stream.Context())
	b.commands = s.config.Loop.NewQueue(b.ctx)
	go func() { b.cancel(b.receive()) }()
	<-b.ctx.Done()
	if err := context.Cause(b.ctx); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// receive starts the stream's commands. At the end of the requests it waits for
// their responses and returns io.EOF.
func (b *batchStream) receive() error {
	var turnStart time.Time
	backlog := backlogMeter{connection: transport.GetConnection(b.ctx), recordDelay: b.service.RecordIntakeDelay}
	for {
		var message tikvpb.BatchCommandsRequest
		backlog.beginReceive()
		err := b.stream.RecvMsg(&message)
		if err == nil && slices.ContainsFunc(message.Requests, isCommandUndecodable) {
			// TiKV cancels the stream at a message that it cannot decode.
			err = status.Error(codes.Canceled, errUnknownEnum.Error())
		}
		if err != nil {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			for errors.Is(err, io.EOF) && b.unansweredCount > 0 {
				b.progress.Wait()
			}
			return err
		}
		startTime := time.Now()
		backlog.endReceive(startTime)
		if startTime.Sub(turnStart) >= throttleQuantum {
			b.service.throttle.wait(startTime)
			turnStart = time.Now()
		}
		backlog.recordStart()
		// As in TiKV, a request without an id is dropped.
		for index, request := range message.Requests[:min(len(message.Requests), len(message.RequestIds))] {
			b.reserve()
			b.commands.Submit(&batchCall{stream: b, id: message.RequestIds[index], request: request, startTime: startTime})
		}
	}
}

func (b *batchStream) reserve() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.waiting.Responses) >= maxResponsesPerMessage {
		b.sendWaiting()
	}
	for b.unansweredCount >= maxUnansweredCommands || b.unsentBytes >= maxUnsentBytes ||
		b.unsentBytes > 0 && b.replies.IsOverShare(replybudget.MinChargedBytes) {
		if !b.sendWaiting() {
			b.progress.Wait()
		}
	}
	b.unansweredCount++
}

// complete queues the call's response. After a
// failure the response has no command, which client-go takes as a transport
// failure of this request alone.
func (c *batchCall) complete(response *tikvpb.BatchCommandsResponse_Response) {
	b := c.stream
	if c.name != "" {
		elapsed := time.Since(c.startTime)
		if observeCommand(c.name, elapsed); c.err == nil {
			completeDetails(c.result, batchTime, elapsed)
		}
	}
	if convertError(c.name, c.err) != nil {
		response.Cmd = nil
		if mismatch, isMismatch := errors.AsType[clusterMismatchError](c.err); isMismatch {
			// TiKV cancels the stream for a wrong cluster id.
			b.cancel(status.Error(codes.Canceled, mismatch.Error()))
		}
	}
	size := response.Size()
	if c.err == nil && (b.replies.IsOverShare(size) || b.replies.IsOverHardLimit()) {
		discardReadResult(c.result, c.regionID)
		size = response.Size()
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.waiting.RequestIds = append(b.waiting.RequestIds, c.id)
	b.waiting.Responses = append(b.waiting.Responses, response)
	b.unsentBytes += size
	b.waitingCharge.Add(size)
	b.isFeedbackDue = b.isFeedbackDue || response.GetGetHealthFeedback() != nil
}

// discardReadResult turns the response of a read into a retryable refusal. The
// commands that were in progress when a client stopped reading thus hold no memory.
func discardReadResult(response any, regionID uint64) {
	refusal := regionerror.NewUnavailable(regionID, "the connection's unread replies hold its share of the reply budget").Wire
	switch response := response.(type) {
	case *kvrpcpb.GetResponse:
		*response = kvrpcpb.GetResponse{RegionError: refusal}
	case *kvrpcpb.BatchGetResponse:
		*response = kvrpcpb.BatchGetResponse{RegionError: refusal}
	case *kvrpcpb.ScanResponse:
		*response = kvrpcpb.ScanResponse{RegionError: refusal}
	case *kvrpcpb.RawGetResponse:
		*response = kvrpcpb.RawGetResponse{RegionError: refusal}
	case *kvrpcpb.RawBatchGetResponse:
		*response = kvrpcpb.RawBatchGetResponse{RegionError: refusal}
	case *kvrpcpb.RawScanResponse:
		*response = kvrpcpb.RawScanResponse{RegionError: refusal}
	case *kvrpcpb.RawBatchScanResponse:
		*response = kvrpcpb.RawBatchScanResponse{RegionError: refusal}
	case *kvrpcpb.BufferBatchGetResponse:
		*response = kvrpcpb.BufferBatchGetResponse{RegionError: refusal}
	case *kvrpcpb.ScanLockResponse:
		*response = kvrpcpb.ScanLockResponse{RegionError: refusal}
	case *coprocessor.Response:
		for _, task := range response.BatchResponses {
			*task = coprocessor.StoreBatchTaskResponse{TaskId: task.TaskId, RegionError: refusal}
		}
		*response = coprocessor.Response{RegionError: refusal, BatchResponses: response.BatchResponses}
	}
}

// sendWaiting sends the waiting responses, unless there are none or another
// goroutine is sending. The caller holds b.mutex, which is released meanwhile.
func (b *batchStream) sendWaiting() (hasSent bool) {
	if b.isSending || len(b.waiting.Responses) == 0 {
		return false
	}
	b.isSending = true
	if b.sendOnce() {
		// On a full link responses never stop arriving, and the caller is receive.
		b.service.workers.start(b.sendRemaining)
	}
	return true
}

func (b *batchStream) sendRemaining() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for hasMore := true; hasMore; {
		hasMore = b.sendOnce()
	}
}

// sendOnce sends the responses that wait now, and clears b.isSending unless more have
// arrived. The caller holds b.mutex, which is released meanwhile.
func (b *batchStream) sendOnce() (hasMore bool) {
	b.waiting, b.sending = b.sending, b.waiting
	sentBytes, isFeedbackDue := b.unsentBytes, b.isFeedbackDue
	sendingCharge := b.waitingCharge
	b.isFeedbackDue, b.waitingCharge = false, replybudget.Unsent{Account: b.replies}
	b.mutex.Unlock()
	b.send(isFeedbackDue)
	sendingCharge.Release()
	b.mutex.Lock()
	b.unansweredCount -= len(b.sending.Responses)
	b.unsentBytes -= sentBytes
	clear(b.sending.Responses)
	b.sending.Responses, b.sending.RequestIds = b.sending.Responses[:0], b.sending.RequestIds[:0]
	b.progress.Signal()
	b.isSending = len(b.waiting.Responses) > 0
	return b.isSending
}

// send writes b.sending to the stream, or drops it if the stream has ended.
func (b *batchStream) send(isFeedbackDue bool) {
	for start := 0; start < len(b.sending.Responses) && b.ctx.Err() == nil; start += maxResponsesPerMessage {
		end := min(start+maxResponsesPerMessage, len(b.sending.Responses))
		message := tikvpb.BatchCommandsResponse{Responses: b.sending.Responses[start:end], RequestIds: b.sending.RequestIds[start:end]}
		if isFeedbackDue || time.Since(b.lastFeedback) >= healthFeedbackInterval {
			message.HealthFeedback, b.lastFeedback, isFeedbackDue = b.service.makeHealthFeedback(), time.Now(), false
		}
		if err := b.stream.Send(&message); err != nil {
			b.cancel(err)
		}
	}
}
