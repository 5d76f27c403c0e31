package server

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/parvane/kvbridge/internal/adapter/command"
	"github.com/parvane/kvbridge/internal/adapter/engine"
)

const (
	// maxInlineReadKeys bounds how long one read occupies the stream's goroutine.
	maxInlineReadKeys = 64
	// maxUncollectedCalls bounds the requests that wait for finishPending to look at them.
	maxUncollectedCalls = 256
	// pendingPollInterval is how soon finishPending notices a lost lease, which sends
	// no signal, or that the stream is idle.
	pendingPollInterval = 200 * time.Millisecond
)

// pendingCall is an inline write whose response waits for its commit.
type pendingCall struct {
	batchCall
	response   *tikvpb.BatchCommandsResponse_Response
	completion *command.Completion
}

// startInline runs a command with command.Options.NoWait.
func startInline[Request contextRequest, Response any](
	c *pendingCall, name string, request Request,
	start func(*command.Service, context.Context, Request, command.Options) (*Response, *command.Completion, error),
) *Response {
	return run(&c.batchCall, name, request, func(ctx context.Context, request Request) (response *Response, err error) {
		if allowsFollower(request.GetContext()) {
			return nil, engine.ErrWouldBlock
		}
		response, c.completion, err = start(c.stream.service.Service, ctx, request, command.Options{NoWait: true, Signal: c.stream.signal})
		return response, err
	})
}

// dispatchInline runs the call's command if that needs no wait other than for its
// commit, and reports whether it did.
func (c *pendingCall) dispatchInline() bool {
	var response tikvpb.BatchCommandsResponse_Response
	switch request := c.request.GetCmd().(type) {
	case *tikvpb.BatchCommandsRequest_Request_Get:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_Get{
			Get: startInline(c, "KvGet", request.Get, (*command.Service).StartGet)}
	case *tikvpb.BatchCommandsRequest_Request_BatchGet:
		if len(request.BatchGet.GetKeys()) > maxInlineReadKeys {
			return false
		}
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_BatchGet{
			BatchGet: startInline(c, "KvBatchGet", request.BatchGet, (*command.Service).StartBatchGet)}
	case *tikvpb.BatchCommandsRequest_Request_PessimisticLock:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_PessimisticLock{
			PessimisticLock: startInline(c, "KvPessimisticLock", request.PessimisticLock, (*command.Service).StartPessimisticLock)}
	case *tikvpb.BatchCommandsRequest_Request_Prewrite:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_Prewrite{
			Prewrite: startInline(c, "KvPrewrite", request.Prewrite, (*command.Service).StartPrewrite)}
	case *tikvpb.BatchCommandsRequest_Request_Commit:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_Commit{
			Commit: startInline(c, "KvCommit", request.Commit, (*command.Service).StartCommit)}
	}
	if response.Cmd == nil || errors.Is(c.err, engine.ErrWouldBlock) {
		return false
	}
	c.response = new(response)
	return true
}

// start runs a command on the stream's goroutine if possible, and otherwise on a
// worker. The caller must flush the stream.
func (b *batchStream) start(call batchCall) {
	switch inline := (pendingCall{batchCall: call}); {
	case !inline.dispatchInline():
		b.startWorker(call)
	case inline.completion != nil:
		b.addPending(inline)
	default:
		inline.complete(inline.response)
	}
}

func (b *batchStream) startWorker(call batchCall) {
	b.service.workers.start(func() {
		call.complete(call.dispatch())
		b.flush()
	})
}

func (b *batchStream) addPending(call pendingCall) {
	b.mutex.Lock()
	if len(b.newPending) >= maxUncollectedCalls {
		b.mutex.Unlock()
		b.finishOnWorker(call)
		return
	}
	b.newPending = append(b.newPending, call)
	wasFinishing := b.isFinishing
	b.isFinishing = true
	hasMissedSignal := call.completion.HasOutcome()
	b.mutex.Unlock()
	if hasMissedSignal {
		b.signal.Send()
	}
	if !wasFinishing {
		b.service.workers.start(b.finishPending)
	}
}

// finishOnWorker frees the request without finishPending, which blocks
// while this client does not read.
func (b *batchStream) finishOnWorker(call pendingCall) {
	b.service.workers.start(func() {
		call.completeWrite()
		b.flush()
	})
}

// finishPending answers the pending writes as their commits end, those of one
// commit in one message. It returns when it has had none for pendingPollInterval, so a
// write on a busy stream costs one goroutine wake-up.
func (b *batchStream) finishPending() {
	var isPollDue atomic.Bool
	poll := time.AfterFunc(pendingPollInterval, func() {
		isPollDue.Store(true)
		b.signal.Send()
	})
	defer poll.Stop()
	for wasBusy := false; ; <-b.signal {
		isIdle := false
		if isPollDue.Swap(false) {
			isIdle, wasBusy = !wasBusy, false
			poll.Reset(pendingPollInterval)
		}
		if !b.collectPending(isIdle) {
			return
		}
		wasBusy = wasBusy || len(b.pending) > 0
		remaining := b.pending[:0]
		for _, call := range b.pending {
			if call.completion.HasOutcome() {
				call.completeWrite()
			} else {
				remaining = append(remaining, call)
			}
		}
		clear(b.pending[len(remaining):])
		b.pending = remaining
		b.flush()
	}
}

// collectPending moves b.newPending to b.pending and reports whether finishPending must continue.
func (b *batchStream) collectPending(isIdle bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pending = append(b.pending, b.newPending...)
	clear(b.newPending)
	b.newPending, b.isFinishing = b.newPending[:0], len(b.pending) > 0 || !isIdle
	return b.isFinishing
}

// completeWrite waits for the outcome and queues the response. A write that was
// not applied runs again on a worker.
func (c *pendingCall) completeWrite() {
	err := c.completion.Wait()
	if err != nil && !errors.Is(err, engine.ErrUnknownOutcome) {
		c.stream.startWorker(c.batchCall)
		return
	}
	c.err = err
	c.complete(c.response)
}
