package server

import (
	"context"

	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/parvane/kvbridge/internal/adapter/scheduler"
)

// maxLoopRequestBytes bounds the validation and the encoding that one request costs the event loop.
const maxLoopRequestBytes = 64 << 10

// canStayOnLoop reports whether all waits of the request's command follow the rules of package scheduler.
func canStayOnLoop(request *tikvpb.BatchCommandsRequest_Request) bool {
	var inner contextRequest
	switch command := request.GetCmd().(type) {
	case *tikvpb.BatchCommandsRequest_Request_Get:
		inner = command.Get
	case *tikvpb.BatchCommandsRequest_Request_BatchGet:
		inner = command.BatchGet
	case *tikvpb.BatchCommandsRequest_Request_Scan:
		inner = command.Scan
	case *tikvpb.BatchCommandsRequest_Request_Coprocessor:
		inner = command.Coprocessor
	case *tikvpb.BatchCommandsRequest_Request_PessimisticLock:
		inner = command.PessimisticLock
	case *tikvpb.BatchCommandsRequest_Request_Prewrite:
		inner = command.Prewrite
	case *tikvpb.BatchCommandsRequest_Request_Commit:
		inner = command.Commit
	case *tikvpb.BatchCommandsRequest_Request_PessimisticRollback:
		inner = command.PessimisticRollback
	case *tikvpb.BatchCommandsRequest_Request_BatchRollback:
		inner = command.BatchRollback
	case *tikvpb.BatchCommandsRequest_Request_TxnHeartBeat:
		inner = command.TxnHeartBeat
	default:
		return false
	}
	return !allowsFollower(inner.GetContext()) && request.Size() <= maxLoopRequestBytes
}

// Run implements scheduler.Job.
func (c *batchCall) Run(ctx context.Context) {
	if c.ctx = ctx; !canStayOnLoop(c.request) {
		scheduler.Detach(ctx)
	}
	c.complete(c.dispatch())
}

// Finish implements scheduler.Job. The responses of one iteration share a message.
func (c *batchCall) Finish() {
	if b := c.stream; !b.isFlushDeferred {
		b.isFlushDeferred = true
		b.service.config.Loop.Defer(b.startSending)
	}
}

// startSending runs on the loop, which must not wait for the client.
func (b *batchStream) startSending() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isFlushDeferred = false; !b.isSending && len(b.waiting.Responses) > 0 {
		b.isSending = true
		b.service.workers.start(b.sendRemaining)
	}
}
