package server

import (
	"context"
	"errors"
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
	"github.com/parvane/kvbridge/internal/adapter/slowlog"
)

// maxLoopRequestBytes bounds the validation and the encoding that one request costs the event loop.
const maxLoopRequestBytes = 64 << 10

// batchCall is one command of a BatchCommands stream.
type batchCall struct {
	stream  *batchStream
	loop    *commandLoop
	id      uint64
	request *tikvpb.BatchCommandsRequest_Request
	// These describe its message.
	startTime, arrivalTime         time.Time
	messageBytes, meanRequestBytes int

	// ctx is the argument of Run, and iterationTime the start of the first command of its iteration.
	ctx           context.Context
	iterationTime time.Time

	// dispatch sets these.
	name string
	// argument and result are the request and the response inside their BatchCommands wrappers.
	argument contextRequest
	result   any
	response tikvpb.BatchCommandsResponse_Response
	err      error

	// complete sets these. encoded is the whole message of a long response.
	details       detailBlock
	responseBytes int
	encoded       []byte
	charge        replybudget.Unsent
	latency       time.Duration
	// streamErr ends the stream.
	streamErr error
}

var callPool = sync.Pool{New: func() any { return new(batchCall) }}

// recycle follows the encoding of the call's response.
func (c *batchCall) recycle() {
	*c = batchCall{}
	callPool.Put(c)
}

// canStayOnLoop reports whether all waits of the command follow the rules of package scheduler.
func (c *batchCall) canStayOnLoop() bool {
	var inner contextRequest
	switch command := c.request.GetCmd().(type) {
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
	case *tikvpb.BatchCommandsRequest_Request_CheckTxnStatus:
		inner = command.CheckTxnStatus
	case *tikvpb.BatchCommandsRequest_Request_CheckSecondaryLocks:
		inner = command.CheckSecondaryLocks
	case *tikvpb.BatchCommandsRequest_Request_ResolveLock:
		inner = command.ResolveLock
	case *tikvpb.BatchCommandsRequest_Request_Cleanup:
		inner = command.Cleanup
	case *tikvpb.BatchCommandsRequest_Request_RawGet:
		inner = command.RawGet
	case *tikvpb.BatchCommandsRequest_Request_RawBatchGet:
		inner = command.RawBatchGet
	case *tikvpb.BatchCommandsRequest_Request_RawScan:
		inner = command.RawScan
	case *tikvpb.BatchCommandsRequest_Request_RawPut:
		inner = command.RawPut
	case *tikvpb.BatchCommandsRequest_Request_RawBatchPut:
		inner = command.RawBatchPut
	case *tikvpb.BatchCommandsRequest_Request_RawDelete:
		inner = command.RawDelete
	case *tikvpb.BatchCommandsRequest_Request_RawBatchDelete:
		inner = command.RawBatchDelete
	default:
		return false
	}
	return !allowsFollower(inner.GetContext()) && (c.messageBytes <= maxLoopRequestBytes || c.request.Size() <= maxLoopRequestBytes)
}

// Run implements scheduler.Job.
func (c *batchCall) Run(ctx context.Context) {
	if b, requestBytes := c.stream, c.meanRequestBytes; c.isOnLoopOfStream() {
		b.recordStart(requestBytes)
	} else {
		b.transport.Post(func() { b.recordStart(requestBytes) })
	}
	c.loop.recordArrival(c.arrivalTime)
	c.iterationTime = c.loop.delay.firstStart
	if c.ctx = ctx; !c.canStayOnLoop() {
		scheduler.Detach(ctx)
	}
	c.dispatch()
	c.complete()
}

// complete prepares and charges the call's response. After a failure the response has
// no command, which client-go takes as a transport failure of this request alone.
func (c *batchCall) complete() {
	response := &c.response
	if c.latency = time.Since(c.startTime); c.name != "" {
		if observeCommand(c.name, c.latency); c.err == nil {
			completeDetails(c.result, batchTime, c.latency, &c.details)
		}
		if log := c.stream.service.config.SlowLog; log.IsSlow(c.latency) {
			log.Add(slowlog.Command{Name: c.name, Request: c.argument, Response: c.result, Err: c.err, Client: c.stream.clientAddress,
				StartTime: c.startTime, Duration: c.latency, QueueTime: c.iterationTime.Sub(c.startTime), Waits: scheduler.GetWaitTimes(c.ctx)})
		}
	}
	if convertError(c.name, c.err) != nil {
		response.Cmd = nil
		if mismatch, isMismatch := errors.AsType[clusterMismatchError](c.err); isMismatch {
			// TiKV cancels the stream for a wrong cluster id.
			c.streamErr = status.Error(codes.Canceled, mismatch.Error())
		}
	}
	replies, size := c.stream.replies, response.Size()
	if c.err == nil && c.argument != nil && (replies.IsOverShare(size) || replies.IsOverHardLimit()) {
		discardReadResult(c.result, c.argument.GetContext().GetRegionId())
		size = response.Size()
	}
	c.charge.Account, c.request, c.argument, c.result = replies, nil, nil, nil
	if c.charge.Add(size); size <= maxLoopEncodingBytes {
		c.responseBytes = size
		return
	}
	scheduler.Detach(c.ctx)
	// The response and its encoding exist together.
	encoding := replybudget.Unsent{Account: replies}
	encoding.Add(size)
	defer encoding.Release()
	defer replies.BeginEncoding(size)()
	c.encoded = appendMessage(nil, &tikvpb.BatchCommandsResponse{
		Responses: []*tikvpb.BatchCommandsResponse_Response{response}, RequestIds: []uint64{c.id}, HealthFeedback: c.stream.service.makeHealthFeedback()})
	response.Cmd = nil
}

// Finish implements scheduler.Job.
func (c *batchCall) Finish() {
	if c.isOnLoopOfStream() {
		c.stream.addResponse(c)
	} else if !c.stream.transport.Post(func() { c.stream.addResponse(c) }) {
		c.charge.Release()
	}
}

func (c *batchCall) isOnLoopOfStream() bool { return c.stream.loop.Load() == c.loop }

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
