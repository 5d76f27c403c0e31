package command

import (
	"context"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// KvDeleteRange removes the locks and all versions in a range of one region.
func (s *Service) KvDeleteRange(ctx context.Context, request *kvrpcpb.DeleteRangeRequest) (*kvrpcpb.DeleteRangeResponse, error) {
	err := txn.CheckAPIVersion(request.Context, "delete_range")
	if err == nil {
		err = s.runDetached(ctx, 1, func(ctx context.Context) error { return s.deleteRequestedRange(ctx, request) })
	}
	regionError, text, err := splitErrorText(err)
	return &kvrpcpb.DeleteRangeResponse{RegionError: regionError, Error: text}, err
}

func (s *Service) deleteRequestedRange(ctx context.Context, request *kvrpcpb.DeleteRangeRequest) error {
	scheduler.Detach(ctx)
	s.destructions.waitForCovering(mvcc.Span{Start: request.StartKey, End: request.EndKey})
	return s.runInRegion(ctx, request.Context, ownership.LookupOptions{IsBlindWrite: true}, func(region *ownership.Region) error {
		// The encoded form of an empty end is the smallest key, not infinity.
		err := checkDeletedRange(region, txn.EncodeKey(request.StartKey), txn.EncodeKey(request.EndKey))
		if err != nil || request.NotifyOnly {
			return err
		}
		return s.deleteAndReportRange(ctx, region, mvcc.Span{Start: request.StartKey, End: request.EndKey})
	})
}

// checkDeletedRange takes keys in the form of the region's wire bounds.
func checkDeletedRange(owned *ownership.Region, start, end []byte) error {
	region := viewRegion(owned, mvcc.Raw)
	return region.CheckDeletedRange(start, end)
}

// deleteAndReportRange is deleteRange with a report to the change feeds. It commits nothing
// for an empty span, so that a repeated UnsafeDestroyRange soon reaches its unfinished regions.
func (s *Service) deleteAndReportRange(ctx context.Context, region *ownership.Region, span mvcc.Span) error {
	if isEmpty, err := isSpanEmpty(ctx, region, span); err != nil {
		return err
	} else if isEmpty {
		return region.Range.Engine().ReadFence(ctx)
	}
	return s.config.Changes.RunRangeChange(ctx, span, 0, func(ctx context.Context) error { return deleteRange(ctx, region, span) })
}

// isSpanEmpty is engine.Range.IsSpanEmpty, but can return false for an empty span.
func isSpanEmpty(ctx context.Context, region *ownership.Region, span mvcc.Span) (bool, error) {
	// The stored form of a key can lie on the other side of a long bound.
	if mvcc.IsLongKey(span.Start) || mvcc.IsLongKey(span.End) {
		return false, nil
	}
	return region.Range.IsSpanEmpty(ctx, span)
}

// deleteRange removes the transactional data of a span inside region.
func deleteRange(ctx context.Context, region *ownership.Region, span mvcc.Span) error {
	interior, hasInterior, edges := txn.DivideDeletion(span)
	for _, edge := range edges {
		if err := deleteLongKeys(ctx, region, edge); err != nil {
			return err
		}
	}
	if !hasInterior {
		return nil
	}
	return region.Range.DeleteRange(ctx, mvcc.Transactional, interior.Start, interior.End)
}

// deleteLongKeys removes the rollback records of an edge of txn.DivideDeletion, key by key.
func deleteLongKeys(ctx context.Context, region *ownership.Region, span mvcc.Span) error {
	const stepKeyCount = 64
	var minStoredKey []byte
	for {
		var keys [][]byte
		err := region.Range.Read(ctx, historyReadOptions, func(snapshot mvcc.Snapshot) (err error) {
			keys, err = txn.ListKeys(snapshot, span, minStoredKey, stepKeyCount)
			return err
		})
		if err != nil || len(keys) == 0 {
			return err
		}
		err = region.Range.Write(ctx, engine.WriteOptions{Keys: keys, HasStoredKeys: true}, func(writer mvcc.Writer) error {
			return txn.DeleteOldestRecords(writer, keys)
		})
		if err != nil {
			return err
		}
		minStoredKey = keys[0] // It may have further records.
	}
}

// GetStoreSafeTS returns the least safe timestamp of this adapter's peers in the
// request's range, whose keys are memcomparable.
func (s *Service) GetStoreSafeTS(ctx context.Context, request *kvrpcpb.StoreSafeTSRequest) (*kvrpcpb.StoreSafeTSResponse, error) {
	keys := mvcc.Span{Start: request.KeyRange.GetStartKey(), End: request.KeyRange.GetEndKey()}
	return &kvrpcpb.StoreSafeTSResponse{SafeTs: s.safeTS.ReadSafeTS(ctx, keys)}, nil
}
