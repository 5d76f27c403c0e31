package command

import (
	"cmp"
	"context"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/admission"
	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// KvPrepareFlashbackToVersion closes the region to other commands, rolls back the
// locks in the range and locks the first changed key.
func (s *Service) KvPrepareFlashbackToVersion(
	ctx context.Context, request *kvrpcpb.PrepareFlashbackToVersionRequest,
) (*kvrpcpb.PrepareFlashbackToVersionResponse, error) {
	regionError, text, err := splitErrorText(s.runDetached(ctx, 1, func(ctx context.Context) error { return s.prepareFlashback(ctx, request) }))
	return &kvrpcpb.PrepareFlashbackToVersionResponse{RegionError: regionError, Error: text}, err
}

func (s *Service) prepareFlashback(ctx context.Context, request *kvrpcpb.PrepareFlashbackToVersionRequest) error {
	// From the mark on, garbage collection keeps the versions that the safe point covered then.
	record := s.config.Regions.Topology().GetRegion(request.Context.GetRegionId())
	isMarked := record != nil && record.IsInFlashback && record.FlashbackStartTS == request.StartTs
	if !isMarked {
		if err := s.checkFlashbackVersion(ctx, request); err != nil {
			return err
		}
	}
	regionError, err := s.config.Regions.SetFlashback(ctx, request.Context, request.StartTs)
	if regionError.GetStoreNotMatch() != nil {
		// TiKV sets the mark without a snapshot, so a missing region takes precedence.
		_, missingError := s.config.Regions.Lookup(ctx, request.Context, ownership.LookupOptions{IsBlindWrite: true})
		regionError = cmp.Or(missingError, regionError)
	}
	if regionError != nil {
		return &txn.RegionError{Wire: regionError}
	} else if err != nil {
		return err
	}
	if !isMarked {
		if err := s.checkFlashbackVersion(ctx, request); err != nil {
			_, clearErr := s.config.Regions.ClearFlashback(ctx, request.Context)
			return cmp.Or(clearErr, err)
		}
	}
	if err := s.rollBackFlashbackLocks(ctx, request); err != nil {
		return err
	}
	var marker []byte
	var found bool
	err = s.read(ctx, newFlashbackRead(request.Context), func(reader *txn.Reader) (err error) {
		marker, found, err = txn.FindFlashbackMarker(reader, request.StartKey, request.EndKey, request.Version)
		return err
	})
	if err != nil || !found {
		return err
	}
	return s.write(ctx, newFlashbackWrite(request.Context, marker), func(batch *txn.Batch) error {
		txn.LockFlashbackMarker(batch, request, marker)
		return nil
	})
}

// checkFlashbackVersion refuses a version whose rows may be collected, since the flashback would delete those keys.
func (s *Service) checkFlashbackVersion(ctx context.Context, request *kvrpcpb.PrepareFlashbackToVersionRequest) error {
	owner := s.config.Regions.Engine()
	if owner == nil {
		return convertEngineError(engine.ErrNotOwner, request.Context.GetRegionId())
	}
	safePoint, err := owner.ReadSafePoint(ctx)
	if request.Version < safePoint && request.Version != 0 { // No key has a row at version 0.
		return txn.NewInvalidRequestError("flashback version %d is below the safe point %d", request.Version, safePoint)
	}
	return convertEngineError(err, request.Context.GetRegionId())
}

// rollBackFlashbackLocks asks no primary, as on TiKV, so it can remove a part of a committed transaction
// from the earlier snapshots. It then first records a range change, so that no restore uses those.
func (s *Service) rollBackFlashbackLocks(ctx context.Context, request *kvrpcpb.PrepareFlashbackToVersionRequest) error {
	var changedSpan mvcc.Span
	var hasPrewrite bool
	if err := s.read(ctx, newFlashbackRead(request.Context), func(reader *txn.Reader) (err error) {
		changedSpan = mvcc.Span{Start: reader.Region.Start, End: reader.Region.End}.Intersect(mvcc.Span{Start: request.StartKey, End: request.EndKey})
		hasPrewrite, err = txn.HasFlashbackPrewrite(reader, request)
		return err
	}); err != nil {
		return err
	}
	rollBack := func(ctx context.Context) error {
		return s.runFlashbackSteps(ctx, request.Context, request.StartKey,
			func(reader *txn.Reader, start []byte) ([][]byte, bool, error) {
				return txn.FindFlashbackLocks(reader, request, start)
			},
			func(batch *txn.Batch, keys [][]byte) (int, error) {
				return txn.RollBackFlashbackLocks(batch, request.StartTs, keys)
			})
	}
	if !hasPrewrite {
		return rollBack(ctx)
	}
	return convertEngineError(s.config.Changes.RunRangeChange(ctx, changedSpan, 0, rollBack), request.Context.GetRegionId())
}

// KvFlashbackToVersion restores the range and reopens the region.
func (s *Service) KvFlashbackToVersion(ctx context.Context, request *kvrpcpb.FlashbackToVersionRequest) (*kvrpcpb.FlashbackToVersionResponse, error) {
	regionError, text, err := splitErrorText(s.runDetached(ctx, 1, func(ctx context.Context) error {
		if err := s.restoreRange(ctx, request); err != nil {
			return err
		}
		regionError, err := s.config.Regions.ClearFlashback(ctx, request.Context)
		if regionError != nil {
			return &txn.RegionError{Wire: regionError}
		}
		return err
	}))
	return &kvrpcpb.FlashbackToVersionResponse{RegionError: regionError, Error: text}, err
}

func (s *Service) restoreRange(ctx context.Context, request *kvrpcpb.FlashbackToVersionRequest) error {
	var marker []byte
	var isPending bool
	var span mvcc.Span
	err := s.read(ctx, newFlashbackRead(request.Context), func(reader *txn.Reader) (err error) {
		span = mvcc.Span{Start: reader.Region.Start, End: reader.Region.End}.Intersect(mvcc.Span{Start: request.StartKey, End: request.EndKey})
		marker, isPending, err = txn.FindPendingFlashbackMarker(reader, request)
		return err
	})
	if err != nil {
		return err
	} else if request.Version == mvcc.MaxTimestamp {
		// This request restores nothing and reopens the region, so no interrupted attempt continues.
		s.config.Changes.AbortFlashbacks(ctx, span)
		return nil
	} else if !isPending {
		s.config.Changes.CompleteFlashback(ctx, span, request.CommitTs)
		return nil
	}
	err = s.config.Changes.RunRangeChange(ctx, span, request.CommitTs, func(ctx context.Context) error { return s.restoreKeys(ctx, request, marker) })
	return convertEngineError(err, request.Context.GetRegionId())
}

func (s *Service) restoreKeys(ctx context.Context, request *kvrpcpb.FlashbackToVersionRequest, marker []byte) error {
	err := s.runFlashbackSteps(ctx, request.Context, marker,
		func(reader *txn.Reader, start []byte) ([][]byte, bool, error) {
			return txn.FindFlashbackKeys(reader, request, marker, start)
		},
		func(batch *txn.Batch, keys [][]byte) (int, error) {
			return txn.RestoreKeys(batch, request, keys), nil
		})
	if err != nil {
		return err
	}
	return s.write(ctx, newFlashbackWrite(request.Context, marker), func(batch *txn.Batch) error {
		return txn.CommitFlashbackMarker(batch, request, marker)
	})
}

func (s *Service) runFlashbackSteps(
	ctx context.Context, request *kvrpcpb.Context, start []byte,
	findKeys func(reader *txn.Reader, start []byte) ([][]byte, bool, error), rule stepRule,
) error {
	return s.runSteps(ctx, steppedCommand{
		read: newFlashbackRead(request), write: newFlashbackWrite(request), start: start, findKeys: findKeys, rule: rule})
}

func newFlashbackRead(request *kvrpcpb.Context) readCommand {
	return readCommand{
		context: request, lookup: ownership.LookupOptions{IsFlashback: true},
		options: engine.ReadOptions{Timestamp: mvcc.MaxTimestamp, KeepMaxTS: true},
	}
}

func newFlashbackWrite(request *kvrpcpb.Context, keys ...[]byte) writeCommand {
	return writeCommand{context: request, keys: keys, class: admission.Bulk, isFlashback: true}
}
