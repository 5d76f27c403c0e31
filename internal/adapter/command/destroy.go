package command

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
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

// destroyConcurrency is the number of regions that one UnsafeDestroyRange works on at a time.
// Each takes several serial store calls, and client-go's timeout for the whole range is 5 minutes.
const destroyConcurrency = 128

// destroyBatchSize is the number of owned regions whose deletions share one record of a range change.
const destroyBatchSize = 1024

// destroyTimeout bounds one UnsafeDestroyRange, which calls other adapters and outlives its client.
const destroyTimeout = time.Hour

// routingBackoff paces the retries while this adapter's routing is stale.
var routingBackoff = retry.Backoff{InitialDelay: 10 * time.Millisecond, MaxDelay: 2 * time.Second}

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

// destroyedPart is the intersection of a destroyed range and a region.
type destroyedPart struct {
	record *topology.Region
	span   mvcc.Span
	// region is set once the part has been read in an owned region.
	region      *ownership.Region
	isDestroyed bool
}

// destroyRegions divides [start, end) at the known region bounds. It deletes the owned parts first, so that
// the other adapters usually find them empty. After a failure it starts no further part, but cancels none,
// which would leave its RangeChange pending.
func (d *rangeDestroyer) destroyRegions(ctx context.Context, start, end []byte) error {
	span, regions := mvcc.Span{Start: start, End: end}, d.service.config.Regions
	var parts, ownedParts []*destroyedPart
	for record := range regions.Topology().ScanRegions(topology.EncodeKey(start), topology.EncodeKey(end)) {
		regionStart, regionEnd, err := record.DecodeBounds()
		if err != nil {
			return err
		}
		part := &destroyedPart{record: record, span: span.Intersect(mvcc.Span{Start: regionStart, End: regionEnd})}
		if parts = append(parts, part); record.OwnerStoreID == regions.StoreID() && !part.span.IsEmpty() {
			ownedParts = append(ownedParts, part)
		}
	}
	if err := d.destroyOwnedParts(ctx, span, ownedParts); err != nil {
		return err
	}
	return forEachRemainingPart(ctx, parts, func(part *destroyedPart) error { return d.destroyRange(ctx, part.span.Start, part.span.End) })
}

// forEachRemainingPart calls run concurrently for the parts that are not destroyed.
func forEachRemainingPart(ctx context.Context, parts []*destroyedPart, run func(*destroyedPart) error) error {
	calls, groupContext := errgroup.WithContext(ctx)
	calls.SetLimit(destroyConcurrency)
	for _, part := range parts {
		if !part.isDestroyed && groupContext.Err() == nil {
			calls.Go(func() error { return run(part) })
		}
	}
	return cmp.Or(calls.Wait(), ctx.Err())
}

// destroyOwnedParts takes ascending parts of span. It skips those that meet a region error.
func (d *rangeDestroyer) destroyOwnedParts(ctx context.Context, span mvcc.Span, parts []*destroyedPart) error {
	releaseWaiters := sync.OnceFunc(d.service.destructions.add(span))
	defer releaseWaiters()
	for batch := range slices.Chunk(parts, destroyBatchSize) {
		occupied, err := d.findOccupiedParts(ctx, batch)
		if err == nil {
			err = d.deleteOpenParts(ctx, occupied, func() {
				// The other adapters' calls then overlap the completion of the last record.
				if batch[len(batch)-1] == parts[len(parts)-1] {
					releaseWaiters()
				}
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findOccupiedParts opens the regions of parts, marks the empty parts as destroyed, and returns the others that it could read.
func (d *rangeDestroyer) findOccupiedParts(ctx context.Context, parts []*destroyedPart) (occupied []*destroyedPart, _ error) {
	if err := forEachRemainingPart(ctx, parts, func(part *destroyedPart) error {
		region, err := d.openRegion(ctx, part.record.ID, part.span)
		if err == nil {
			part.isDestroyed, err = isSpanEmpty(ctx, region, part.span)
		}
		if err == nil {
			part.region = region
		}
		return ignoreRegionError(convertEngineError(err, part.record.ID))
	}); err != nil {
		return nil, err
	}
	var confirmed *engine.Engine
	for _, part := range parts {
		if part.isDestroyed && part.region.Range.Engine() != confirmed {
			confirmed = part.region.Range.Engine()
			if err := confirmed.ReadFence(ctx); err != nil {
				// A successor may have written to the empty parts.
				for _, part := range parts {
					part.isDestroyed = false
				}
				return nil, ignoreRegionError(convertEngineError(err, part.record.ID))
			}
		} else if !part.isDestroyed && part.region != nil {
			occupied = append(occupied, part)
		}
	}
	return occupied, nil
}

// deleteOpenParts reports one range change that encloses the ascending parts. It calls onDeleted before it completes that record.
func (d *rangeDestroyer) deleteOpenParts(ctx context.Context, parts []*destroyedPart, onDeleted func()) error {
	if len(parts) == 0 {
		return nil
	}
	span := mvcc.Span{Start: parts[0].span.Start, End: parts[len(parts)-1].span.End}
	// A checkpoint changes no row, so it can overlap the first record. The deletion repeats one that fails.
	var checkpoints sync.WaitGroup
	defer checkpoints.Wait()
	for _, part := range parts[:min(len(parts), destroyConcurrency)] {
		checkpoints.Go(func() { _ = part.region.Range.Checkpoint(ctx) })
	}
	err := d.service.config.Changes.RunRangeChange(ctx, span, 0, func(ctx context.Context) error {
		defer onDeleted()
		return forEachRemainingPart(ctx, parts, func(part *destroyedPart) error {
			err := deleteRange(ctx, part.region, part.span)
			part.isDestroyed = err == nil
			return ignoreRegionError(convertEngineError(err, part.record.ID))
		})
	})
	return ignoreRegionError(convertEngineError(err, parts[0].record.ID))
}

func ignoreRegionError(err error) error {
	if _, isRegionError := errors.AsType[*txn.RegionError](err); isRegionError {
		return nil
	}
	return err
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
		return end, d.destroyLocally(ctx, record.ID, mvcc.Span{Start: start, End: end})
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

func (d *rangeDestroyer) destroyLocally(ctx context.Context, regionID uint64, span mvcc.Span) error {
	region, err := d.openRegion(ctx, regionID, span)
	if err != nil {
		return err
	}
	return convertEngineError(d.service.deleteAndReportRange(ctx, region, span), regionID)
}

// openRegion returns a region error unless the region is owned and contains span.
func (d *rangeDestroyer) openRegion(ctx context.Context, regionID uint64, span mvcc.Span) (*ownership.Region, error) {
	region, regionError := d.service.config.Regions.OpenRegion(ctx, regionID)
	if regionError != nil {
		return nil, &txn.RegionError{Wire: regionError}
	}
	return region, checkDeletedRange(region, txn.EncodeKey(span.Start), txn.EncodeKey(span.End))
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

// destructionTable holds the spans whose owned parts an UnsafeDestroyRange is deleting. The other
// adapters' deletions in them wait, and then find nothing to commit. Admission bounds its size.
type destructionTable struct {
	mutex sync.Mutex
	// spans is keyed by a channel that is closed when the entry is removed.
	spans map[chan struct{}]mvcc.Span
}

func (t *destructionTable) add(span mvcc.Span) (remove func()) {
	done := make(chan struct{})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.spans == nil {
		t.spans = map[chan struct{}]mvcc.Span{}
	}
	t.spans[done] = span
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.spans, done)
		close(done)
	}
}

// waitForCovering waits for the present entries that cover span.
func (t *destructionTable) waitForCovering(span mvcc.Span) {
	t.mutex.Lock()
	spans := maps.Clone(t.spans)
	t.mutex.Unlock()
	for done, destroyed := range spans {
		if destroyed.Covers(span) {
			<-done
		}
	}
}
