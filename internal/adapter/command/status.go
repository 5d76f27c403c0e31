package command

import (
	"cmp"
	"context"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/adapter/txn"
)

// KvCheckTxnStatus reports, pushes or rolls back a transaction. Only a check that
// may write takes the primary key's latch. Of several such checks the first one
// writes, and the others find its result in memory.
func (s *Service) KvCheckTxnStatus(ctx context.Context, request *kvrpcpb.CheckTxnStatusRequest) (*kvrpcpb.CheckTxnStatusResponse, error) {
	command := newFinishCommand(request.Context, request.PrimaryKey)
	command.lockTS = txn.GetStatusCheckTS(request)
	incarnation := s.config.Regions.Engine()
	s.expiry.RecordClientTimestamp(request.CurrentTs)
	var response *kvrpcpb.CheckTxnStatusResponse
	err := s.runResolverRequest(request.LockTs, func() (err error) {
		response, err = s.readStatusAfterConcurrent(scheduler.WithoutCancel(ctx), command, request)
		return err
	})
	if isKeyError(err) || err == nil && response != nil && response.CommitVersion == 0 {
		err = cmp.Or(confirmFence(ctx, incarnation, request.Context), err)
	} else if response == nil && err == nil {
		err = s.checkStatus(ctx, command, request.LockTs, func(batch *txn.Batch) (_ bool, err error) {
			response, err = txn.CheckTxnStatus(batch, request)
			// Without an action, the check removes at most a stale lock of a decided transaction.
			return response.GetAction() != kvrpcpb.Action_NoAction, err
		})
	}
	if err != nil {
		response = &kvrpcpb.CheckTxnStatusResponse{}
		response.RegionError, response.Error, err = txn.SplitError(err)
	}
	return response, err
}

// readStatusAfterConcurrent lets a running check of the same transaction finish first. All
// waiters of a hot row check its holder together, and only the first searches the row's records.
func (s *Service) readStatusAfterConcurrent(
	ctx context.Context, command writeCommand, request *kvrpcpb.CheckTxnStatusRequest,
) (response *kvrpcpb.CheckTxnStatusResponse, err error) {
	if isFirst, _ := s.statusReads.join(ctx, request.LockTs); isFirst { // ctx is never canceled.
		defer s.statusReads.release(request.LockTs)
	}
	return s.readStatus(ctx, command, request)
}

// readStatus returns nil if the check needs the latch.
func (s *Service) readStatus(
	ctx context.Context, command writeCommand, request *kvrpcpb.CheckTxnStatusRequest,
) (response *kvrpcpb.CheckTxnStatusResponse, err error) {
	if s.timestamps.validate(ctx, command.lockTS, getAllowedDrift(command.context)) != nil {
		return nil, nil //nolint:nilerr // The write reports this error, after the region checks.
	}
	err = s.read(ctx, readCommand{
		context: command.context, keys: command.keys, class: command.class, skipsFenceCheck: true,
		lookup: ownership.LookupOptions{Key: request.PrimaryKey}, options: engine.ReadOptions{Timestamp: command.lockTS},
	}, func(reader *txn.Reader) (err error) {
		response, err = txn.ReadTxnStatus(reader, txn.Inputs{UndecidedLocks: &s.undecidedLocks}, request)
		return err
	})
	if err == nil && response.GetCommitVersion() != 0 {
		s.statusCache.add(request.LockTs, true)
	}
	return response, err
}

// checkSecondaryLocks is TiKV's KvCheckSecondaryLocks, which reads and writes only the request's keys.
func (s *Service) checkSecondaryLocks(
	ctx context.Context, request *kvrpcpb.CheckSecondaryLocksRequest,
) (response *kvrpcpb.CheckSecondaryLocksResponse, err error) {
	command := newFinishCommand(request.Context, request.Keys...)
	command.lockTS = request.StartVersion
	err = s.checkStatus(ctx, command, request.StartVersion, func(batch *txn.Batch) (_ bool, err error) {
		response, err = txn.CheckSecondaryLocks(batch, request)
		return true, err
	})
	if err != nil {
		response = &kvrpcpb.CheckSecondaryLocksResponse{}
		response.RegionError, response.Error, err = txn.SplitError(err)
	}
	return response, err
}
