package changedata

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/tikv/client-go/v2/oracle"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

const (
	// The period of the rounds grows with the adapter's streams and subscriptions, so that their cost does not.
	minRoundPeriod        = 100 * time.Millisecond
	maxRoundPeriod        = time.Second
	periodPerStream       = 5 * time.Millisecond
	periodPerSubscription = 100 * time.Microsecond
	// A round starts early once the stream holds 1/flushDivisor of the buffer.
	flushDivisor = 64
	// loadConcurrency bounds the regions whose queues wait for values in one round.
	loadConcurrency = 8
	// A region with longScanLockCount locks is scanned in the background, for 1/(1+longScanPauseFactor) of the time.
	longScanLockCount   = 16 << 10
	longScanPauseFactor = 4
	// maxGroupDelayMillis is how much of its progress a region gives up to share a message with others.
	maxGroupDelayMillis = 50
)

// progress is the resolved timestamp that a subscription may send.
type progress struct {
	*subscription
	ts uint64
}

// runRounds sends the queues and the resolved timestamps. A round has this order:
//
//  1. It raises max_ts to a fresh timestamp, and waits for the pending writes at or below that.
//  2. It reads the locks. A commit at or below the timestamp either has its lock, or was queued before that was removed.
//  3. It sends the queues, and then for each region the least of the timestamp and the locks' start timestamps.
func (s *stream) runRounds(ctx context.Context) {
	// A channel timer could expire during a round; see clock.Sleep for why none may. At most one tick is pending.
	ticks := make(chan struct{}, 1)
	timer := time.AfterFunc(minRoundPeriod, func() { ticks <- struct{}{} })
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.flushSignal:
			s.flushQueues(s.listSubscriptions())
		case <-ticks:
			period := time.Duration(s.streamCount.Load())*periodPerStream + time.Duration(s.subscriptionCount.Load())*periodPerSubscription
			timer.Reset(min(max(period, minRoundPeriod), maxRoundPeriod))
			s.runRound(ctx)
		}
	}
}

func (s *stream) runRound(ctx context.Context) {
	all := s.listSubscriptions()
	initialized := slices.DeleteFunc(slices.Clone(all), func(subscribed *subscription) bool { return !subscribed.isInitialized.Load() })
	if len(initialized) > 0 {
		s.advanceSubscriptions(ctx, initialized)
	}
	s.sendProgress(s.flushQueues(all))
}

// advanceSubscriptions raises each queuedTS. Without a timestamp, it only finds the regions that have changed.
func (s *stream) advanceSubscriptions(ctx context.Context, subscriptions []*subscription) {
	ctx, cancel := context.WithTimeout(ctx, maxRoundPeriod)
	defer cancel()
	// The ranges of any other incarnation fail their reads.
	incarnation := s.config.Regions.Engine()
	now, err := s.config.GetTimestamp(ctx)
	if err == nil && incarnation != nil && !s.config.Regions.IsCoveredByLease(now) {
		err = incarnation.ConfirmFence(ctx)
	}
	if err == nil && s.sendsChangedKeys {
		err = s.sendRangeChanges(ctx, subscriptions, now)
	}
	if err != nil || incarnation == nil {
		now = 0
	}
	for _, subscribed := range subscriptions {
		if subscribed.hasTask.Load() {
			continue
		}
		if isComplete, err := subscribed.scanLocks(now, longScanLockCount); err != nil {
			subscribed.startTask(func() { subscribed.recoverFrom(err) })
		} else if !isComplete {
			subscribed.startTask(func() { subscribed.runLongScan(now) })
		}
	}
}

// scanLocks raises queuedTS to at most now, unless it meets maxLockCount locks first.
func (s *subscription) scanLocks(now uint64, maxLockCount int) (isComplete bool, _ error) {
	region, previousTS := s.region.Load(), s.queuedTS.Load()
	var boundTS uint64
	var lockCount int
	// A later range takes its max_ts from a later timestamp, but can remove a lock without this subscription's observer.
	err := region.Range.Read(s.ctx, engine.ReadOptions{Timestamp: now, RequiresOpenRange: true}, func(snapshot mvcc.Snapshot) error {
		boundTS, lockCount = now, 0
		return snapshot.ScanLocks(mvcc.ScanLocksOptions{Start: s.span.Start, End: s.span.End}, func(_ []byte, lock *mvcc.Lock) bool {
			if lockCount++; lock.Type == mvcc.LockPut || lock.Type == mvcc.LockDelete {
				boundTS = min(boundTS, lock.StartTS)
			}
			return boundTS > previousTS && lockCount < maxLockCount
		})
	})
	if err == nil && boundTS > previousTS {
		err = region.Range.WaitForReleasedLocks(s.ctx)
	}
	if err != nil || boundTS > previousTS && lockCount == maxLockCount {
		return false, err
	}
	if region.Record.IsInFlashback {
		// The flashback's only lock can be outside the span, or not yet written.
		boundTS = min(boundTS, region.Record.FlashbackStartTS)
	}
	// With sendsChangedKeys, the next subscription's checkpoint must precede the record of a flashback.
	if !s.stream.sendsChangedKeys || !region.Record.IsInFlashback {
		s.queuedTS.Raise(boundTS)
	}
	return true, nil
}

func (s *subscription) runLongScan(now uint64) {
	startTime := time.Now()
	if _, err := s.scanLocks(now, math.MaxInt); err != nil {
		s.recoverFrom(err)
	}
	_ = clock.Sleep(s.ctx, longScanPauseFactor*time.Since(startTime)) // It fails once the subscription has ended.
}

// flushQueues sends the versions that are queued now, and returns the progress that follows from that.
func (s *stream) flushQueues(subscriptions []*subscription) []progress {
	results := make([]progress, len(subscriptions))
	var loads errgroup.Group
	loads.SetLimit(loadConcurrency)
	for index, subscribed := range subscriptions {
		queuedTS := subscribed.queuedTS.Load()
		batch, queueLength, err := subscribed.peekQueue()
		if err != nil {
			subscribed.recoverFrom(err)
			continue
		}
		flush := func() error {
			if err := subscribed.flushQueue(batch, queueLength); err != nil {
				subscribed.startTask(func() { subscribed.recoverFrom(err) })
			} else {
				results[index] = progress{subscribed, queuedTS}
			}
			return nil
		}
		if slices.ContainsFunc(batch, change.needsLoad) {
			loads.Go(flush)
		} else {
			_ = flush()
		}
	}
	_ = loads.Wait() // flush returns no error.
	return slices.DeleteFunc(results, func(result progress) bool { return result.ts == 0 })
}

// sendProgress sends the pending events, and then the resolved timestamps. That of a subscription never decreases.
func (s *stream) sendProgress(results []progress) {
	getGroupID := func(result progress) uint64 {
		if s.isMultiplexed {
			return result.requestID
		}
		return 0
	}
	slices.SortFunc(results, func(a, b progress) int {
		return cmp.Or(cmp.Compare(getGroupID(a), getGroupID(b)), cmp.Compare(a.ts, b.ts))
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var groups []*cdcpb.ResolvedTs
	var group *cdcpb.ResolvedTs
	for _, result := range results {
		if !s.isActive(result.subscription) {
			continue
		} else if !s.batchesResolvedTS {
			s.addEvent(&cdcpb.Event{RegionId: result.regionID, RequestId: result.requestID, Event: &cdcpb.Event_ResolvedTs{ResolvedTs: result.ts}})
			continue
		}
		if group == nil || group.RequestId != getGroupID(result) || group.Ts <= result.resolvedTS && group.Ts != result.ts ||
			result.ts-group.Ts > oracle.ComposeTS(maxGroupDelayMillis, 0) {
			group = &cdcpb.ResolvedTs{RequestId: getGroupID(result), Ts: result.ts}
			groups = append(groups, group)
		}
		group.Regions, result.resolvedTS = append(group.Regions, result.regionID), group.Ts
	}
	s.sendEvents()
	for _, group := range groups {
		s.sendMessage(&cdcpb.ChangeDataEvent{ResolvedTs: group})
	}
}
