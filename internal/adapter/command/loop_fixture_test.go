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
