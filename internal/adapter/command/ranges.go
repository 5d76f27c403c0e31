package command

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/regionerror"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/base/retry"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/topology"
)

// destroyConcurrency is the number of regions that one UnsafeDestroyRange deletes from at a time.
// Each takes several serial store calls, and client-go's timeout for the whole range is 5 minutes.
const destroyConcurrency = 64

// destroyTimeout bounds one UnsafeDestroyRange, which calls other adapters and outlives its client.
const destroyTimeout = time.Hour

// routingBackoff paces the retries while this adapter's routing is stale.
var routingBackoff = retry.Backoff{InitialDelay: 10 * time.Millisecond, MaxDelay: 2 * time.Second}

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

// UnsafeDestroyRange removes a range from every region that lists this adapter as
// a peer. Clients send it to all adapters. If each covered only the regions that
// it owns, a region that moves between two of those calls would keep its data.
func (s *Service) UnsafeDestroyRange(ctx context.Context, request *kvrpcpb.UnsafeDestroyRangeRequest) (*kvrpcpb.UnsafeDestroyRangeResponse, error) {
	if len(request.StartKey) == 0 || len(request.EndKey) == 0 {
		return &kvrpcpb.UnsafeDestroyRangeResponse{Error: "start_key and end_key must not be empty"}, nil
	}
	destroyer := rangeDestroyer{service: s, connections: make(map[string]*grpc.ClientConn)}
	defer destroyer.close()
	// Clients treat any error as an unfinished deletion and repeat it.
	err := s.runDetached(ctx, destroyConcurrency, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, destroyTimeout)
		defer cancel()
		return destroyer.destroyRegions(ctx, request.StartKey, request.EndKey)
	})
	if err != nil {
		return &kvrpcpb.UnsafeDestroyRangeResponse{Error: err.Error()}, nil
	}
	return &kvrpcpb.UnsafeDestroyRangeResponse{}, nil
}

type rangeDestroyer struct {
	service *Service
	// mutex guards connections.
	mutex       sync.Mutex
	connections map[string]*grpc.ClientConn
}

func (d *rangeDestroyer) close() {
	for _, connection := range d.connections {
		_ = connection.Close()
	}
}

// destroyRegions divides [start, end) at the known region bounds and deletes the parts concurrently.
// After a failure it starts no further part, but cancels none, which would leave its RangeChange pending.
func (d *rangeDestroyer) destroyRegions(ctx context.Context, start, end []byte) error {
	deletions, groupContext := errgroup.WithContext(ctx)
	deletions.SetLimit(destroyConcurrency)
	for record := range d.service.config.Regions.Topology().ScanRegions(topology.EncodeKey(start), topology.EncodeKey(end)) {
		if groupContext.Err() != nil {
			break
		}
		deletions.Go(func() error {
			regionStart, regionEnd, err := record.DecodeBounds()
			if err != nil {
				return err
			}
			part := mvcc.Span{Start: start, End: end}.Intersect(mvcc.Span{Start: regionStart, End: regionEnd})
			return d.destroyRange(ctx, part.Start, part.End)
		})
	}
	return cmp.Or(deletions.Wait(), ctx.Err())
}

// destroyRange deletes one part, which splits can have divided meanwhile.
func (d *rangeDestroyer) destroyRange(ctx context.Context, start, end []byte) error {
	for attempt := 1; bytes.Compare(start, end) < 0; attempt++ {
		regionEnd, err := d.destroyFirstRegion(ctx, start, end)
		if err == nil {
			start, attempt = regionEnd, 0
			continue
		}
		if _, isStale := errors.AsType[*txn.RegionError](err); !isStale || attempt == maxLookupAttempts {
			return err
		}
		if err := routingBackoff.Sleep(ctx, attempt); err != nil {
			return err
		}
	}
	return nil
}

// destroyFirstRegion deletes from the region that contains start, and returns
// where the rest of the range begins.
func (d *rangeDestroyer) destroyFirstRegion(ctx context.Context, start, end []byte) ([]byte, error) {
	regions := d.service.config.Regions
	owner, found := regions.GetOwnerByKey(start)
	if !found {
		return nil, regionerror.NewMessage("the range has no known owner")
	}
	record := owner.Region
	_, regionEnd, err := record.DecodeBounds()
	if err != nil {
		return nil, err
	} else if len(regionEnd) > 0 && bytes.Compare(regionEnd, end) < 0 {
		end = regionEnd
	}
	switch {
	case owner.IsLocal:
		return end, d.destroyLocally(ctx, record.ID, start, end)
	case !record.HasPeer(regions.StoreID()) || record.IsInFlashback:
		// The owner of a region in flashback accepts only its own call.
		return end, nil
	}
	ctx, cancel := regions.WithAdapterFence(ctx, record.OwnerStoreID)
	defer cancel()
	err = d.destroyRemotely(ctx, owner.Address, &kvrpcpb.DeleteRangeRequest{
		Context:  &kvrpcpb.Context{RegionId: record.ID, RegionEpoch: record.Epoch(), Peer: record.Leader()},
		StartKey: start, EndKey: end,
	})
	if err != nil && errors.Is(context.Cause(ctx), ownership.ErrAdapterDeposed) {
		err = regionerror.NewNotLeader(record.ID, nil)
	}
	return end, err
}

func (d *rangeDestroyer) destroyLocally(ctx context.Context, regionID uint64, start, end []byte) error {
	region, regionError := d.service.config.Regions.OpenRegion(ctx, regionID)
	if regionError != nil {
		return &txn.RegionError{Wire: regionError}
	}
	if err := checkDeletedRange(region, txn.EncodeKey(start), txn.EncodeKey(end)); err != nil {
		return err
	}
	return convertEngineError(d.service.deleteAndReportRange(ctx, region, mvcc.Span{Start: start, End: end}), regionID)
}

func (d *rangeDestroyer) getConnection(address string) (connection *grpc.ClientConn, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if connection = d.connections[address]; connection == nil {
		if connection, err = d.service.config.Dial(address); err == nil {
			d.connections[address] = connection
		}
	}
	return connection, err
}

func (d *rangeDestroyer) destroyRemotely(ctx context.Context, address string, request *kvrpcpb.DeleteRangeRequest) error {
	connection, err := d.getConnection(address)
	if err != nil {
		return err
	}
	response, err := tikvpb.NewTikvClient(connection).KvDeleteRange(ctx, request)
	switch {
	case err != nil:
		return fmt.Errorf("delete from region %d on %s: %w", request.Context.RegionId, address, err)
	case response.RegionError != nil:
		return &txn.RegionError{Wire: response.RegionError}
	case response.Error != "":
		return errors.New(response.Error)
	}
	return nil
}

// deleteAndReportRange is deleteRange with a report to the change feeds. It commits nothing
// for an empty span, so that a repeated UnsafeDestroyRange soon reaches its unfinished regions.
func (s *Service) deleteAndReportRange(ctx context.Context, region *ownership.Region, span mvcc.Span) error {
	// The stored form of a key can lie on the other side of a long bound.
	if !mvcc.IsLongKey(span.Start) && !mvcc.IsLongKey(span.End) {
		if isEmpty, err := region.Range.IsSpanEmpty(ctx, span); isEmpty || err != nil {
			return err
		}
	}
	return s.config.Changes.RunRangeChange(ctx, span, 0, func(ctx context.Context) error { return deleteRange(ctx, region, span) })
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
