package command

import (
	"context"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// The fixture runs the commands that a server keeps on its loop in the same way. Those of f.Service run on the caller's goroutine.

func runOnLoop[Request, Response any](
	ctx context.Context, f *fixture, handle func(context.Context, Request) (Response, error), request Request,
) (response Response, err error) {
	f.loop.Do(ctx, func(ctx context.Context) { response, err = handle(ctx, request) })
	return response, err
}

func (f *fixture) KvGet(ctx context.Context, request *kvrpcpb.GetRequest) (*kvrpcpb.GetResponse, error) {
	return runOnLoop(ctx, f, f.Service.KvGet, request)
}

func (f *fixture) KvBatchGet(ctx context.Context, request *kvrpcpb.BatchGetRequest) (*kvrpcpb.BatchGetResponse, error) {
	return runOnLoop(ctx, f, f.Service.KvBatchGet, request)
}

func (f *fixture) KvScan(ctx context.Context, request *kvrpcpb.ScanRequest) (*kvrpcpb.ScanResponse, error) {
	return runOnLoop(ctx, f, f.Service.KvScan, request)
}

func (f *fixture) KvPessimisticLock(ctx context.Context, request *kvrpcpb.PessimisticLockRequest) (*kvrpcpb.PessimisticLockResponse, error) {
	return runOnLoop(ctx, f, f.Service.KvPessimisticLock, request)
}

func (f *fixture) KvPrewrite(ctx context.Context, request *kvrpcpb.PrewriteRequest) (*kvrpcpb.PrewriteResponse, error) {
	return runOnLoop(ctx, f, f.Service.KvPrewrite, request)
}

func (f *fixture) KvCommit(ctx context.Context, request *kvrpcpb.CommitRequest) (*kvrpcpb.CommitResponse, error) {
	return runOnLoop(ctx, f, f.Service.KvCommit, request)
}

func (f *fixture) KVPessimisticRollback(ctx context.Context, request *kvrpcpb.PessimisticRollbackRequest) (*kvrpcpb.PessimisticRollbackResponse, error) {
	return runOnLoop(ctx, f, f.Service.KVPessimisticRollback, request)
}

func (f *fixture) KvBatchRollback(ctx context.Context, request *kvrpcpb.BatchRollbackRequest) (*kvrpcpb.BatchRollbackResponse, error) {
	return runOnLoop(ctx, f, f.Service.KvBatchRollback, request)
}

func (f *fixture) KvTxnHeartBeat(ctx context.Context, request *kvrpcpb.TxnHeartBeatRequest) (*kvrpcpb.TxnHeartBeatResponse, error) {
	return runOnLoop(ctx, f, f.Service.KvTxnHeartBeat, request)
}

func (f *fixture) KvCheckTxnStatus(ctx context.Context, request *kvrpcpb.CheckTxnStatusRequest) (*kvrpcpb.CheckTxnStatusResponse, error) {
	return runOnLoop(ctx, f, f.Service.KvCheckTxnStatus, request)
}

func (f *fixture) KvCheckSecondaryLocks(ctx context.Context, request *kvrpcpb.CheckSecondaryLocksRequest) (*kvrpcpb.CheckSecondaryLocksResponse, error) {
	return runOnLoop(ctx, f, f.Service.KvCheckSecondaryLocks, request)
}

func (f *fixture) KvResolveLock(ctx context.Context, request *kvrpcpb.ResolveLockRequest) (*kvrpcpb.ResolveLockResponse, error) {
	return runOnLoop(ctx, f, f.Service.KvResolveLock, request)
}

func (f *fixture) KvCleanup(ctx context.Context, request *kvrpcpb.CleanupRequest) (*kvrpcpb.CleanupResponse, error) {
	return runOnLoop(ctx, f, f.Service.KvCleanup, request)
}

func (f *fixture) RawGet(ctx context.Context, request *kvrpcpb.RawGetRequest) (*kvrpcpb.RawGetResponse, error) {
	return runOnLoop(ctx, f, f.Service.RawGet, request)
}

func (f *fixture) RawBatchGet(ctx context.Context, request *kvrpcpb.RawBatchGetRequest) (*kvrpcpb.RawBatchGetResponse, error) {
	return runOnLoop(ctx, f, f.Service.RawBatchGet, request)
}

func (f *fixture) RawScan(ctx context.Context, request *kvrpcpb.RawScanRequest) (*kvrpcpb.RawScanResponse, error) {
	return runOnLoop(ctx, f, f.Service.RawScan, request)
}

func (f *fixture) RawPut(ctx context.Context, request *kvrpcpb.RawPutRequest) (*kvrpcpb.RawPutResponse, error) {
	return runOnLoop(ctx, f, f.Service.RawPut, request)
}

func (f *fixture) RawBatchPut(ctx context.Context, request *kvrpcpb.RawBatchPutRequest) (*kvrpcpb.RawBatchPutResponse, error) {
	return runOnLoop(ctx, f, f.Service.RawBatchPut, request)
}

func (f *fixture) RawDelete(ctx context.Context, request *kvrpcpb.RawDeleteRequest) (*kvrpcpb.RawDeleteResponse, error) {
	return runOnLoop(ctx, f, f.Service.RawDelete, request)
}

func (f *fixture) RawBatchDelete(ctx context.Context, request *kvrpcpb.RawBatchDeleteRequest) (*kvrpcpb.RawBatchDeleteResponse, error) {
	return runOnLoop(ctx, f, f.Service.RawBatchDelete, request)
}
