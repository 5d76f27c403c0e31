package command

import (
	"context"
	"maps"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/admission"
	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// KvResolveLock commits or rolls back locks: atomically on the request's keys, or
// else in steps over the whole region.
func (s *Service) KvResolveLock(ctx context.Context, request *kvrpcpb.ResolveLockRequest) (*kvrpcpb.ResolveLockResponse, error) {
	id := resolverID{regionID: request.Context.GetRegionId(), startTS: request.StartVersion}
	regionError, keyError, err := txn.SplitError(s.resolverLeases.trackResolution(id, func() error {
		return s.runResolverRequest(request.StartVersion, func() error {
			if len(request.Keys) == 0 {
				return s.resolveRegion(ctx, id, request)
			}
			return s.resolveKeys(ctx, request)
		})
	}))
	return &kvrpcpb.ResolveLockResponse{RegionError: regionError, Error: keyError}, err
}

func (s *Service) resolveKeys(ctx context.Context, request *kvrpcpb.ResolveLockRequest) error {
	if request.StartVersion == 0 {
		return txn.NewInvalidRequestError("ResolveLock with keys needs a start_version")
	}
	command := newFinishCommand(request.Context, request.Keys...)
	if len(request.Keys) >= regionWideTxnSize {
		command.class = admission.BulkFinish
	}
	return s.write(ctx, command, func(batch *txn.Batch) error { return txn.ResolveKeys(batch, request) })
}

func (s *Service) resolveRegion(ctx context.Context, id resolverID, request *kvrpcpb.ResolveLockRequest) error {
	if request.StartVersion != 0 {
		isLeader, err := s.resolvers.join(ctx, id)
		if err != nil {
			return err
		} else if isLeader {
			defer s.resolvers.release(id)
		}
	}
	resolutions := txn.NewResolutions(request)
	return s.sweepLocks(ctx, lockSweep{
		context:         request.Context,
		startTimestamps: slices.Collect(maps.Keys(resolutions)),
		isSelected:      func(*mvcc.Lock) bool { return len(resolutions) > 0 },
		rule:            func(batch *txn.Batch, keys [][]byte) (int, error) { return txn.ResolveLocks(batch, resolutions, keys) },
	})
}

// KVPessimisticRollback removes pessimistic locks from the request's keys, or else
// in steps from the whole region.
func (s *Service) KVPessimisticRollback(
	ctx context.Context, request *kvrpcpb.PessimisticRollbackRequest,
) (*kvrpcpb.PessimisticRollbackResponse, error) {
	rule := func(batch *txn.Batch, keys [][]byte) (int, error) {
		return txn.RollBackPessimisticSteps(batch, request, keys), nil
	}
	err := s.runResolverRequest(request.StartVersion, func() error {
		if len(request.Keys) > 0 {
			return s.write(ctx, newFinishCommand(request.Context, request.Keys...), func(batch *txn.Batch) error {
				txn.PessimisticRollback(batch, request, request.Keys)
				return nil
			})
		}
		return s.sweepLocks(ctx, lockSweep{
			context: request.Context, startTimestamps: []uint64{request.StartVersion}, rule: rule,
			isSelected: func(lock *mvcc.Lock) bool { return txn.IsPessimisticRollbackTarget(request, lock) },
		})
	})
	regionError, keyErrors, err := splitErrorList(err)
	return &kvrpcpb.PessimisticRollbackResponse{RegionError: regionError, Errors: keyErrors}, err
}

// lockSweep is a command on all locks that some transactions hold in a region.
type lockSweep struct {
	context         *kvrpcpb.Context
	startTimestamps []uint64
	isSelected      func(*mvcc.Lock) bool
	rule            stepRule
}

func (s *Service) sweepLocks(ctx context.Context, sweep lockSweep) error {
	read := readCommand{context: sweep.context, class: admission.Finish, options: engine.ReadOptions{KeepMaxTS: true}}
	return s.runSteps(ctx, steppedCommand{
		read: read, write: writeCommand{context: sweep.context, class: admission.BulkFinish}, rule: sweep.rule,
		findKeys: func(reader *txn.Reader, start []byte) ([][]byte, bool, error) {
			return txn.FindLockedKeys(reader, mvcc.ScanLocksOptions{Start: start, StartTimestamps: sweep.startTimestamps}, sweep.isSelected)
		},
	})
}

type resolverID struct {
	regionID, startTS uint64
}
