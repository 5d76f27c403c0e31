package command

import (
	"context"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// KvPrepareFlashbackToVersion closes the region to other commands, rolls back the
// locks in the range and locks the first changed key.
func (s *Service) KvPrepareFlashbackToVersion(
	ctx context.Context, request *kvrpcpb.PrepareFlashbackToVersionRequest,
) (*kvrpcpb.PrepareFlashbackToVersionResponse, error) {
	regionError, err := s.config.Regions.SetFlashback(ctx, request.Context, request.StartTs)
	response := &kvrpcpb.PrepareFlashbackToVersionResponse{RegionError: regionError}
	if regionError == nil && err == nil {
		response.RegionError, response.Error, err = splitErrorText(s.prepareFlashback(ctx, request))
	}
	return response, err
}

func (s *Service) prepareFlashback(ctx context.Context, request *kvrpcpb.PrepareFlashbackToVersionRequest) error {
	err := s.runFlashbackSteps(ctx, request.Context, request.StartKey,
		func(reader *txn.Reader, start []byte) ([][]byte, error) {
			return txn.FindFlashbackLocks(reader, request, start)
		},
		func(batch *txn.Batch, keys [][]byte) (int, error) {
			return len(keys), txn.RollBackFlashbackLocks(batch, request.StartTs, keys)
		})
	if err != nil {
		return err
	}
	var marker []byte
	var found bool
	err = s.readInFlashback(ctx, request.Context, func(reader *txn.Reader) (err error) {
		marker, found, err = txn.FindFlashbackMarker(reader, request.StartKey, request.EndKey, request.Version)
		return err
	})
	if err != nil || !found {
		return err
	}
	return s.writeInFlashback(ctx, request.Context, [][]byte{marker}, func(batch *txn.Batch) error {
		txn.LockFlashbackMarker(batch, request, marker)
		return nil
	})
}

// KvFlashbackToVersion restores the range and reopens the region.
func (s *Service) KvFlashbackToVersion(ctx context.Context, request *kvrpcpb.FlashbackToVersionRequest) (*kvrpcpb.FlashbackToVersionResponse, error) {
	response := &kvrpcpb.FlashbackToVersionResponse{}
	err := s.restoreRange(ctx, request)
	if err != nil {
		response.RegionError, response.Error, err = splitErrorText(err)
	} else {
		response.RegionError, err = s.config.Regions.ClearFlashback(ctx, request.Context)
	}
	return response, err
}

func (s *Service) restoreRange(ctx context.Context, request *kvrpcpb.FlashbackToVersionRequest) error {
	var marker []byte
	var isPending bool
	err := s.readInFlashback(ctx, request.Context, func(reader *txn.Reader) (err error) {
		marker, isPending, err = txn.FindPendingFlashbackMarker(reader, request)
		return err
	})
	if err != nil || !isPending {
		return err
	}
	err = s.runFlashbackSteps(ctx, request.Context, marker,
		func(reader *txn.Reader, start []byte) ([][]byte, error) {
			return txn.FindFlashbackKeys(reader, request, marker, start)
		},
		func(batch *txn.Batch, keys [][]byte) (int, error) {
			return txn.RestoreKeys(batch, request, keys), nil
		})
	if err != nil {
		return err
	}
	return s.writeInFlashback(ctx, request.Context, [][]byte{marker}, func(batch *txn.Batch) error {
		return txn.CommitFlashbackMarker(batch, request, marker)
	})
}

// runFlashbackSteps alternates between findKeys and rule, which returns how many
// of the keys it handled, until no key is left.
func (s *Service) runFlashbackSteps(
	ctx context.Context, request *kvrpcpb.Context, start []byte,
	findKeys func(reader *txn.Reader, start []byte) ([][]byte, error),
	rule func(batch *txn.Batch, keys [][]byte) (int, error),
) error {
	for {
		var keys [][]byte
		err := s.readInFlashback(ctx, request, func(reader *txn.Reader) (err error) {
			keys, err = findKeys(reader, start)
			return err
		})
		if err != nil || len(keys) == 0 {
			return err
		}
		var count int
		err = s.writeInFlashback(ctx, request, keys, func(batch *txn.Batch) (err error) {
			count, err = rule(batch, keys)
			return err
		})
		if err != nil {
			return err
		}
		start = kv.KeyAfter(keys[count-1])
	}
}

func (s *Service) readInFlashback(ctx context.Context, request *kvrpcpb.Context, rule func(*txn.Reader) error) error {
	return s.read(ctx, readCommand{
		context: request, lookup: ownership.LookupOptions{IsFlashback: true},
		options: engine.ReadOptions{Timestamp: mvcc.MaxTimestamp, KeepMaxTS: true},
	}, rule)
}

func (s *Service) writeInFlashback(ctx context.Context, request *kvrpcpb.Context, keys [][]byte, rule func(*txn.Batch) error) error {
	return s.write(ctx, writeCommand{context: request, keys: keys, class: classBulk, isFlashback: true}, rule)
}
