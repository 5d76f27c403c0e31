package migrate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc/interceptor"
	"github.com/tikv/client-go/v2/txnkv/txnlock"
	"github.com/tikv/pd/client/clients/router"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
)

const (
	subscribeInterval = 100 * time.Millisecond
	regionPageSize    = 1024
	// maxInitializingCount bounds the subscriptions of one node that wait for their
	// initial scan. Their live changes would otherwise fill the node's buffers.
	maxInitializingCount = 256
	// stallTimeout is the lag from which a range is searched for expired locks. It
	// is client-go's default lock TTL.
	stallTimeout = 3 * time.Second
	// maxSearchedRangeCount bounds the ranges of one such search.
	maxSearchedRangeCount = 256
	// protocolVersion makes TiKV batch its resolved timestamps and check the cluster id.
	protocolVersion = "8.5.0"
)

// feedRange is a span whose commits up to resolvedTS have all been added to feed.changes.
type feedRange struct {
	span       mvcc.Span
	resolvedTS uint64
}

// subscription is a feedRange that is one region, requested from its leader.
type subscription struct {
	feedRange
	requestID uint64
	// isInitialized means that the node has sent the commits that preceded the request.
	isInitialized bool
}

// feed collects the keys that change anywhere in a cluster.
type feed struct {
	cluster *cluster
	changes *changeSet
	// ctx ends at stop, or with an error that no retry can fix.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	// isTiKV is set before the first event of a TiKV node.
	isTiKV atomic.Bool

	// mutex guards the following fields and those of each nodeStream.
	mutex sync.Mutex
	// unsubscribed and the subscriptions of all streams partition the key space.
	// Only subscribeRanges removes or reorders entries; others append.
	unsubscribed  []feedRange
	streams       map[uint64]*nodeStream
	lastRequestID uint64
}

// startFeed adds the commits after sinceTS to changes.
func startFeed(ctx context.Context, c *cluster, sinceTS uint64, changes *changeSet) *feed {
	f := &feed{cluster: c, changes: changes, unsubscribed: []feedRange{{resolvedTS: sinceTS}}, streams: map[uint64]*nodeStream{}}
	f.ctx, f.cancel = context.WithCancelCause(ctx)
	f.repeatTask("subscribe to regions", subscribeInterval, f.subscribeRanges)
	f.repeatTask("resolve expired locks", stallTimeout/3, f.resolveStalledRanges)
	f.repeatTask("split off the keys that start with r", stallTimeout/3, f.isolateUnreportedSpan)
	return f
}

func (f *feed) stop() {
	f.cancel(nil)
	f.goroutines.Wait()
}

func (f *feed) repeatTask(description string, interval time.Duration, task func() error) {
	f.goroutines.Go(func() {
		for ; f.ctx.Err() == nil; _ = clock.Sleep(f.ctx, interval) {
			if err := task(); err != nil {
				f.cluster.logFailure(f.ctx, description, err)
			}
		}
	})
}

func (f *feed) visitRanges(visit func(current feedRange, isInitialized bool)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, current := range f.unsubscribed {
		visit(current, false)
	}
	for _, stream := range f.streams {
		for _, subscribed := range stream.subscriptions {
			visit(subscribed.feedRange, subscribed.isInitialized)
		}
	}
}

// getResolvedTS returns a timestamp up to which every commit has been added to f.changes,
// except those in TiKV's unreportedSpan.
func (f *feed) getResolvedTS() uint64 {
	resolvedTS := uint64(math.MaxUint64)
	f.visitRanges(func(current feedRange, _ bool) {
		if !f.isTiKV.Load() || !containsSpan(unreportedSpan, current.span) {
			resolvedTS = min(resolvedTS, current.resolvedTS)
		}
	})
	return resolvedTS
}

func (f *feed) describeRanges() string {
	counts := map[bool]int{}
	f.visitRanges(func(_ feedRange, isInitialized bool) { counts[isInitialized]++ })
	return fmt.Sprintf("%d regions subscribed, %d ranges pending", counts[true], counts[false])
}

// subscribeRanges requests the regions that lie wholly in unsubscribed ranges.
// Any other region overlaps a subscription with an outdated epoch, which will end.
func (f *feed) subscribeRanges() error {
	f.mutex.Lock()
	f.unsubscribed = mergeRanges(f.unsubscribed)
	ranges := slices.Clone(f.unsubscribed)
	f.mutex.Unlock()
	// Going backward keeps the indexes of the remaining ranges valid.
	for index, current := range slices.Backward(ranges) {
		ctx, cancel := context.WithTimeout(f.ctx, placementTimeout)
		regions, err := f.cluster.store.GetPDClient().BatchScanRegions(ctx, []router.KeyRange{{StartKey: current.span.Start, EndKey: current.span.End}}, regionPageSize)
		cancel()
		if err != nil {
			return err
		}
		f.mutex.Lock()
		f.unsubscribed = slices.Delete(f.unsubscribed, index, index+1)
		var requested spanSet
		for _, region := range regions {
			span := mvcc.Span{Start: region.Meta.GetStartKey(), End: region.Meta.GetEndKey()}
			if containsSpan(current.span, span) && f.requestRegion(region.Meta, region.Leader.GetStoreId(), feedRange{span, current.resolvedTS}) {
				requested = requested.add(span)
			}
		}
		for _, gap := range requested.listGaps() {
			if rest := gap.Intersect(current.span); !rest.IsEmpty() {
				f.unsubscribed = append(f.unsubscribed, feedRange{rest, current.resolvedTS})
			}
		}
		f.mutex.Unlock()
	}
	return nil
}

func containsSpan(outer, inner mvcc.Span) bool {
	common := outer.Intersect(inner)
	return bytes.Equal(common.Start, inner.Start) && bytes.Equal(common.End, inner.End)
}

func mergeRanges(ranges []feedRange) (merged []feedRange) {
	slices.SortFunc(ranges, func(a, b feedRange) int { return bytes.Compare(a.span.Start, b.span.Start) })
	for _, current := range ranges {
		if last := len(merged) - 1; last >= 0 && isAdjacent(merged[last].span, current.span) {
			merged[last].span.End, merged[last].resolvedTS = current.span.End, min(merged[last].resolvedTS, current.resolvedTS)
		} else {
			merged = append(merged, current)
		}
	}
	return merged
}

// requestRegion reports whether it has added a subscription. The caller holds f.mutex.
func (f *feed) requestRegion(region *metapb.Region, storeID uint64, requested feedRange) bool {
	if storeID == 0 {
		return false
	}
	stream := f.streams[storeID]
	if stream == nil {
		stream = f.startStream(storeID)
	}
	if stream.initializingCount == maxInitializingCount || stream.subscriptions[region.Id] != nil {
		return false
	}
	f.lastRequestID++
	stream.initializingCount++
	stream.subscriptions[region.Id] = &subscription{feedRange: requested, requestID: f.lastRequestID}
	stream.requests <- &cdcpb.ChangeDataRequest{
		Header:   &cdcpb.Header{ClusterId: f.cluster.id, TicdcVersion: protocolVersion},
		RegionId: region.Id, RegionEpoch: region.RegionEpoch, RequestId: f.lastRequestID, CheckpointTs: requested.resolvedTS,
	}
	return true
}

// resolveStalledRanges resolves the locks of crashed clients, each of which holds
// its region's resolved timestamp until some client meets it.
func (f *feed) resolveStalledRanges() error {
	now, err := f.cluster.getTimestamp(f.ctx)
	if err != nil {
		return err
	}
	maxStartTS := now - oracle.ComposeTS(stallTimeout.Milliseconds(), 0)
	var stalled []mvcc.Span
	f.visitRanges(func(current feedRange, isInitialized bool) {
		if isInitialized && current.resolvedTS < maxStartTS && len(stalled) < maxSearchedRangeCount {
			stalled = append(stalled, current.span)
		}
	})
	for _, span := range stalled {
		if f.cluster.resolveSpan(f.ctx, span, maxStartTS) != nil {
			err = errors.New("a lock could not be read or resolved") // client-go's message can have a row key.
		}
	}
	return err
}

// resolveSpan calls resolveLocks with the locks in span whose start timestamp is at most maxStartTS.
func (c *cluster) resolveSpan(ctx context.Context, span mvcc.Span, maxStartTS uint64) error {
	return txnclient.VisitLocks(ctx, c.store, span, maxStartTS, func(locks []*txnlock.Lock) error { return c.resolveLocks(ctx, locks) })
}

// resolveLocks completes the transactions that have ended, and rolls back those whose grace period has passed.
func (c *cluster) resolveLocks(ctx context.Context, locks []*txnlock.Lock) error {
	// These hold no resolved timestamp, and each would take a write of its own.
	locks = slices.DeleteFunc(locks, func(lock *txnlock.Lock) bool {
		return lock.IsPessimistic() || lock.IsShared() || lock.LockType == kvrpcpb.Op_Lock
	})
	grace := &c.lockGrace
	for _, lock := range locks {
		lock.TTL = grace.extendTTL(lock.TxnID, lock.TTL)
	}
	ctx = interceptor.WithRPCInterceptor(ctx, interceptor.NewRPCInterceptor("lock grace period", grace.interceptRequests))
	// client-go waits for a missing primary lock, and a cut-over can end the grace period meanwhile.
	backoffer := tikv.NewBackofferWithVars(ctx, int(stallTimeout.Milliseconds()), nil)
	// A caller timestamp of 0 pushes no min_commit_ts.
	_, err := c.store.GetLockResolver().ResolveLocks(backoffer, 0, locks)
	return err
}

// isolateUnreportedSpan gives TiKV's unreportedSpan regions of its own, if writes to it may be stalling other keys.
func (f *feed) isolateUnreportedSpan() error {
	if !f.isTiKV.Load() {
		return nil
	}
	now, err := f.cluster.getTimestamp(f.ctx)
	if err != nil {
		return err
	}
	isStalled := false
	f.visitRanges(func(current feedRange, _ bool) {
		isMixed := !current.span.Intersect(unreportedSpan).IsEmpty() && !containsSpan(unreportedSpan, current.span)
		isStalled = isStalled || isMixed && getElapsed(current.resolvedTS, now) > stallTimeout
	})
	if !isStalled {
		return nil
	}
	first, err := f.cluster.newScanner(unreportedSpan, now).peekRow(f.ctx)
	if first != nil {
		f.cluster.splitAtBounds(f.ctx, unreportedSpan, false)
	}
	return err
}
