package server

import (
	"context"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
)

// maxEmptyDelay bounds the delay that an Empty command may ask for.
const maxEmptyDelay = time.Minute

func run[Request contextRequest, Response any](
	c *batchCall, name string, request Request, handle func(context.Context, Request) (*Response, error),
) (response *Response) {
	c.name, c.argument = name, request
	response, c.err = invoke(c.ctx, c.stream.service, name, request, handle)
	c.result = response
	return response
}

// dispatch runs the call's command. The response has no command if the request had none.
func (c *batchCall) dispatch() {
	s, response := c.stream.service, &c.response
	switch command := c.request.GetCmd().(type) {
	case *tikvpb.BatchCommandsRequest_Request_Get:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_Get{
			Get: run(c, "KvGet", command.Get, s.KvGet)}
	case *tikvpb.BatchCommandsRequest_Request_BatchGet:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_BatchGet{
			BatchGet: run(c, "KvBatchGet", command.BatchGet, s.KvBatchGet)}
	case *tikvpb.BatchCommandsRequest_Request_Scan:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_Scan{
			Scan: run(c, "KvScan", command.Scan, s.KvScan)}
	case *tikvpb.BatchCommandsRequest_Request_PessimisticLock:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_PessimisticLock{
			PessimisticLock: run(c, "KvPessimisticLock", command.PessimisticLock, s.KvPessimisticLock)}
	case *tikvpb.BatchCommandsRequest_Request_Prewrite:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_Prewrite{
			Prewrite: run(c, "KvPrewrite", command.Prewrite, s.KvPrewrite)}
	case *tikvpb.BatchCommandsRequest_Request_Commit:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_Commit{
			Commit: run(c, "KvCommit", command.Commit, s.KvCommit)}
	case *tikvpb.BatchCommandsRequest_Request_Coprocessor:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_Coprocessor{
			Coprocessor: run(c, "Coprocessor", command.Coprocessor, s.Coprocessor)}
	case *tikvpb.BatchCommandsRequest_Request_PessimisticRollback:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_PessimisticRollback{
			PessimisticRollback: run(c, "KVPessimisticRollback", command.PessimisticRollback, s.KVPessimisticRollback)}
	case *tikvpb.BatchCommandsRequest_Request_BatchRollback:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_BatchRollback{
			BatchRollback: run(c, "KvBatchRollback", command.BatchRollback, s.KvBatchRollback)}
	case *tikvpb.BatchCommandsRequest_Request_Cleanup:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_Cleanup{
			Cleanup: run(c, "KvCleanup", command.Cleanup, s.KvCleanup)}
	case *tikvpb.BatchCommandsRequest_Request_TxnHeartBeat:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_TxnHeartBeat{
			TxnHeartBeat: run(c, "KvTxnHeartBeat", command.TxnHeartBeat, s.KvTxnHeartBeat)}
	case *tikvpb.BatchCommandsRequest_Request_CheckTxnStatus:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_CheckTxnStatus{
			CheckTxnStatus: run(c, "KvCheckTxnStatus", command.CheckTxnStatus, s.KvCheckTxnStatus)}
	case *tikvpb.BatchCommandsRequest_Request_CheckSecondaryLocks:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_CheckSecondaryLocks{
			CheckSecondaryLocks: run(c, "KvCheckSecondaryLocks", command.CheckSecondaryLocks, s.KvCheckSecondaryLocks)}
	case *tikvpb.BatchCommandsRequest_Request_ScanLock:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_ScanLock{
			ScanLock: run(c, "KvScanLock", command.ScanLock, s.KvScanLock)}
	case *tikvpb.BatchCommandsRequest_Request_ResolveLock:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_ResolveLock{
			ResolveLock: run(c, "KvResolveLock", command.ResolveLock, s.KvResolveLock)}
	case *tikvpb.BatchCommandsRequest_Request_Flush:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_Flush{
			Flush: run(c, "KvFlush", command.Flush, s.KvFlush)}
	case *tikvpb.BatchCommandsRequest_Request_BufferBatchGet:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_BufferBatchGet{
			BufferBatchGet: run(c, "KvBufferBatchGet", command.BufferBatchGet, s.KvBufferBatchGet)}
	case *tikvpb.BatchCommandsRequest_Request_BroadcastTxnStatus:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_BroadcastTxnStatus{
			BroadcastTxnStatus: run(c, "BroadcastTxnStatus", command.BroadcastTxnStatus, s.BroadcastTxnStatus)}
	case *tikvpb.BatchCommandsRequest_Request_DeleteRange:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_DeleteRange{
			DeleteRange: run(c, "KvDeleteRange", command.DeleteRange, s.KvDeleteRange)}
	case *tikvpb.BatchCommandsRequest_Request_PrepareFlashbackToVersion:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_PrepareFlashbackToVersion{
			PrepareFlashbackToVersion: run(c, "KvPrepareFlashbackToVersion", command.PrepareFlashbackToVersion, s.KvPrepareFlashbackToVersion)}
	case *tikvpb.BatchCommandsRequest_Request_FlashbackToVersion:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_FlashbackToVersion{
			FlashbackToVersion: run(c, "KvFlashbackToVersion", command.FlashbackToVersion, s.KvFlashbackToVersion)}
	case *tikvpb.BatchCommandsRequest_Request_GetHealthFeedback:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_GetHealthFeedback{
			GetHealthFeedback: run(c, "GetHealthFeedback", command.GetHealthFeedback, s.GetHealthFeedback)}
	case *tikvpb.BatchCommandsRequest_Request_RawGet:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_RawGet{
			RawGet: run(c, "RawGet", command.RawGet, s.RawGet)}
	case *tikvpb.BatchCommandsRequest_Request_RawBatchGet:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_RawBatchGet{
			RawBatchGet: run(c, "RawBatchGet", command.RawBatchGet, s.RawBatchGet)}
	case *tikvpb.BatchCommandsRequest_Request_RawPut:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_RawPut{
			RawPut: run(c, "RawPut", command.RawPut, s.RawPut)}
	case *tikvpb.BatchCommandsRequest_Request_RawBatchPut:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_RawBatchPut{
			RawBatchPut: run(c, "RawBatchPut", command.RawBatchPut, s.RawBatchPut)}
	case *tikvpb.BatchCommandsRequest_Request_RawDelete:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_RawDelete{
			RawDelete: run(c, "RawDelete", command.RawDelete, s.RawDelete)}
	case *tikvpb.BatchCommandsRequest_Request_RawBatchDelete:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_RawBatchDelete{
			RawBatchDelete: run(c, "RawBatchDelete", command.RawBatchDelete, s.RawBatchDelete)}
	case *tikvpb.BatchCommandsRequest_Request_RawScan:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_RawScan{
			RawScan: run(c, "RawScan", command.RawScan, s.RawScan)}
	case *tikvpb.BatchCommandsRequest_Request_RawBatchScan:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_RawBatchScan{
			RawBatchScan: run(c, "RawBatchScan", command.RawBatchScan, s.RawBatchScan)}
	case *tikvpb.BatchCommandsRequest_Request_RawDeleteRange:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_RawDeleteRange{
			RawDeleteRange: run(c, "RawDeleteRange", command.RawDeleteRange, s.RawDeleteRange)}
	case *tikvpb.BatchCommandsRequest_Request_RawCoprocessor:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_RawCoprocessor{
			RawCoprocessor: run(c, "RawCoprocessor", command.RawCoprocessor, s.RawCoprocessor)}
	case *tikvpb.BatchCommandsRequest_Request_GC:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_GC{GC: &kvrpcpb.GCResponse{
			Error: &kvrpcpb.KeyError{Abort: "KvGC is not implemented: garbage collection follows the safe point"}}}
	case *tikvpb.BatchCommandsRequest_Request_Import:
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_Import{
			Import: &kvrpcpb.ImportResponse{Error: "KvImport is not implemented"}}
	case *tikvpb.BatchCommandsRequest_Request_Empty:
		delayMilliseconds := min(command.Empty.GetDelayTime(), uint64(maxEmptyDelay.Milliseconds()))
		select {
		case <-time.After(time.Duration(delayMilliseconds) * time.Millisecond):
		case <-c.ctx.Done():
		}
		response.Cmd = &tikvpb.BatchCommandsResponse_Response_Empty{
			Empty: &tikvpb.BatchCommandsEmptyResponse{TestId: command.Empty.GetTestId()}}
	}
}
