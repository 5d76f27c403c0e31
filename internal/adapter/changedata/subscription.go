package changedata

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/replybudget"
	"github.com/parvane/kvbridge/internal/base/atomicmax"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	// subscriptionBytes is the memory of a subscription apart from its keys and its queue.
	subscriptionBytes = 1 << 10
	// The low byte of a txn_source marks the writes of a changefeed. A higher bit marks a schema change that rewrites rows.
	maxChangefeedSource = 0xff
)

var errCongested = errors.New("the stream holds its share of the change-data buffer")

// subscription is one request for one region.
type subscription struct {
	stream *stream
	// ctx ends with the subscription.
	ctx    context.Context
	cancel context.CancelFunc

	regionID, requestID, regionVersion, checkpointTS uint64
	filtersLoop                                      bool
	// span is the requested keys, which can exceed the region.
	span mvcc.Span

	// region is nil until the initial scan starts.
	region atomic.Pointer[ownership.Region]
	// isInitialized is set once the whole scan is in the stream's events.
	isInitialized atomic.Bool
	hasTask       atomic.Bool
	// hasIngest is set once an ingest of keys in span has begun under the observer.
	hasIngest atomic.Bool
	// queuedTS is a timestamp up to which each version was scanned or has entered queue.
	queuedTS atomicmax.Value[uint64]
	// resolvedTS was sent last, and rangeChangesTS is the start of the next search for range changes. They belong to the rounds.
	resolvedTS, rangeChangesTS uint64

	// mutex guards the remaining fields. Writes take it.
	mutex sync.Mutex
	// queue holds the published versions that are not sent yet. queueBytes are charged to the stream's share.
	queue      []change
	queueBytes int64
	// lastRange has published the last queued version. The earlier ranges with the same observers have stored all their writes.
	lastRange *engine.Range
	// isQueueClosed means that versions are dropped, so no further resolved timestamp may be sent.
	isQueueClosed  bool
	removeObserver func()
}

func newSubscription(s *stream, request *cdcpb.ChangeDataRequest) *subscription {
	added := &subscription{stream: s, regionID: request.RegionId, requestID: request.RequestId, regionVersion: request.RegionEpoch.GetVersion(),
		checkpointTS: request.CheckpointTs, rangeChangesTS: request.CheckpointTs, filtersLoop: request.FilterLoop}
	_, start, startErr := codec.DecodeBytes(request.StartKey, nil)
	_, end, endErr := codec.DecodeBytes(request.EndKey, nil)
	// As in TiKV, a bound that is empty or not memcomparable selects the whole region.
	if startErr == nil && endErr == nil {
		added.span = mvcc.Span{Start: start, End: end}
	}
	return added
}

func (s *subscription) getOwnBytes() int64 {
	return int64(subscriptionBytes + len(s.span.Start) + len(s.span.End))
}

// startTask runs task in the background, unless another is running.
func (s *subscription) startTask(task func()) {
	if s.hasTask.CompareAndSwap(false, true) {
		s.stream.goroutines.Go(func() {
			defer s.hasTask.Store(false)
			task()
		})
	}
}

// isSelected reports whether the client receives record. One at or below the checkpoint is a late secondary key.
func (s *subscription) isSelected(record *mvcc.Record) bool {
	isFiltered := record.TxnSource > maxChangefeedSource || s.filtersLoop && record.TxnSource != 0
	return record.CommitTS > s.checkpointTS && (!isFiltered || s.stream.sendsChangedKeys)
}

// observeRegion starts to fill the queue.
func (s *subscription) observeRegion(region *ownership.Region) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.region.Store(region); !s.isQueueClosed {
		s.removeObserver = region.Range.AddObserver(s)
	}
}

// OnVersion implements engine.Observer.
func (s *subscription) OnVersion(version engine.Version) {
	if !s.span.Contains(version.Key) || !s.isSelected(version.Record) {
		return
	}
	added, stream := newChange(version, s.stream.sendsChangedKeys), s.stream
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isQueueClosed {
		return
	} else if byteCount := added.getQueuedBytes(); stream.tryAcquireMemory(byteCount) {
		s.queue, s.queueBytes = append(s.queue, added), s.queueBytes+byteCount
		s.lastRange = version.Range
	} else {
		s.discardQueue()
	}
	if stream.share.GetUsed() >= stream.memory.Capacity/flushDivisor && s.queueBytes >= batchBytes || s.isQueueClosed {
		select {
		case stream.flushSignal <- struct{}{}:
		default:
		}
	}
}

func (s *subscription) closeQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.discardQueue()
}

// discardQueue requires s.mutex.
func (s *subscription) discardQueue() {
	if s.removeObserver != nil {
		s.removeObserver()
	}
	s.stream.releaseMemory(s.queueBytes)
	s.queue, s.queueBytes, s.isQueueClosed, s.removeObserver = nil, 0, true, nil
}

// takeQueue closes the queue. The caller must release byteCount.
func (s *subscription) takeQueue() (changes []change, byteCount int64, lastRange *engine.Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	changes, byteCount, s.queueBytes = s.queue, s.queueBytes, 0
	s.discardQueue()
	return changes, byteCount, s.lastRange
}

// drainQueue sends the queued changes that have their values, which a range deletion can remove before the
// next subscription's scan. The caller holds the stream's mutex, so no resolved timestamp precedes one of them.
func (s *subscription) drainQueue() {
	changes, byteCount, lastRange := s.takeQueue()
	defer s.stream.releaseMemory(byteCount)
	if changes = slices.DeleteFunc(changes, change.needsLoad); len(changes) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, maxRoundPeriod)
	defer cancel()
	if err := lastRange.WaitUntilStored(ctx); err != nil && !errors.Is(err, engine.ErrRangeClosed) {
		return
	}
	for len(changes) > 0 && s.ctx.Err() == nil {
		// The copy keeps the events from holding all of changes.
		batch := slices.Clone(selectBatch(changes))
		s.stream.appendRows(s, listRows(batch))
		changes = changes[len(batch):]
	}
}

// peekQueue returns a copy of the queue's first batch, and the length of the queue.
func (s *subscription) peekQueue() (batch []change, queueLength int, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isQueueClosed {
		return nil, 0, errCongested
	}
	return slices.Clone(selectBatch(s.queue)), len(s.queue), nil
}

// popQueue removes the first count changes.
func (s *subscription) popQueue(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isQueueClosed {
		return
	}
	var byteCount int64
	for index := range count {
		byteCount += s.queue[index].getQueuedBytes()
	}
	clear(s.queue[:count])
	s.stream.releaseMemory(byteCount)
	if s.queue, s.queueBytes = s.queue[count:], s.queueBytes-byteCount; len(s.queue) == 0 {
		s.queue = nil
	}
}

// flushQueue sends batch and the rest of the queue's first queueLength changes. After an error the unsent ones stay.
func (s *subscription) flushQueue(batch []change, queueLength int) error {
	for queueLength > 0 {
		err := s.region.Load().Range.WaitUntilStored(s.ctx)
		if err == nil {
			err = s.sendBatch(batch)
		}
		if errors.Is(err, errBatchReplaced) {
			batch = nil
		} else if err != nil {
			return err
		}
		s.popQueue(len(batch))
		if queueLength -= len(batch); queueLength > 0 {
			if batch, _, err = s.peekQueue(); err != nil {
				return err
			}
		}
	}
	return nil
}

// openRegion returns the region, or TiKV's error if this adapter does not own it at the requested version.
func (s *subscription) openRegion() (*ownership.Region, *cdcpb.Error) {
	regions := s.stream.config.Regions
	region, regionError := regions.OpenRegion(s.ctx, s.regionID)
	view, known := regions.Topology(), s.region.Load()
	if known == nil {
		known = region
	}
	if record := view.GetRegion(s.regionID); known != nil && (record == nil || record.Version != s.regionVersion || known.Record.Version != s.regionVersion) {
		mismatch := &errorpb.EpochNotMatch{}
		for current := range view.ScanRegions(known.Record.StartKey, known.Record.EndKey) {
			mismatch.CurrentRegions = append(mismatch.CurrentRegions, current.Meta())
		}
		return nil, &cdcpb.Error{EpochNotMatch: mismatch}
	} else if regionError.GetNotLeader() != nil {
		return nil, &cdcpb.Error{NotLeader: regionError.NotLeader}
	} else if regionError != nil {
		return nil, newRegionNotFound(s.regionID)
	}
	return region, nil
}

// newRegionNotFound is also TiKV's error for every cause that has none of its own. The client subscribes again.
func newRegionNotFound(regionID uint64) *cdcpb.Error {
	return &cdcpb.Error{RegionNotFound: &errorpb.RegionNotFound{RegionId: regionID}}
}

// recoverFrom ends the subscription unless the operation that failed with cause can be repeated. That is so after
// an outage, an abandoned transition or a change of the flashback mark, which all keep the observer.
func (s *subscription) recoverFrom(cause error) {
	failure := newRegionNotFound(s.regionID)
	switch {
	case s.ctx.Err() != nil, errors.Is(cause, errNoScanMemory):
		return
	case errors.Is(cause, errCongested):
		failure = &cdcpb.Error{Congested: &cdcpb.Congested{RegionId: s.regionID}}
	case errors.Is(cause, engine.ErrRangeClosed), errors.Is(cause, engine.ErrNotOwner), errors.Is(cause, engine.ErrUnavailable), errors.Is(cause, replybudget.ErrExhausted):
		previous := s.region.Load().Range
		if region, regionFailure := s.openRegion(); regionFailure != nil {
			failure = regionFailure
		} else if region.Range == previous || region.Range.Continues(previous) && !s.stream.sendsChangedKeys {
			// With sendsChangedKeys, only a new scan finds a flashback below the resolved timestamp.
			s.region.Store(region)
			return
		}
	case !errors.Is(cause, mvcc.ErrValueMissing) && !errors.Is(cause, errIngestDuringScan):
		slog.Error("change-data subscription failed", "region_id", s.regionID, "error", cause)
	}
	s.stream.endSubscription(s, failure)
}
