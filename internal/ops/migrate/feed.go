package migrate

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/txnkv/txnlock"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/cdcproto"
	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/ops/cdcclient"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
)

const (
	// stallTimeout is the lag from which a range is searched for expired locks. It
	// is client-go's default lock TTL.
	stallTimeout = 3 * time.Second
	// maxSearchedRangeCount bounds the ranges of one such search.
	maxSearchedRangeCount = 256
)

// feed collects the keys that change anywhere in a cluster.
type feed struct {
	cluster    *cluster
	changes    *changeSet
	subscriber *cdcclient.Subscriber
	// ctx ends at stop, or with an error that no retry can fix.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	// isTiKV is set before the first event of a TiKV node.
	isTiKV atomic.Bool
}

// startFeed adds the commits after sinceTS to changes.
func startFeed(ctx context.Context, c *cluster, sinceTS uint64, changes *changeSet) *feed {
	f := &feed{cluster: c, changes: changes}
	f.ctx, f.cancel = context.WithCancelCause(ctx)
	f.subscriber = cdcclient.NewSubscriber(cdcclient.Config{
		Placement: c.store.GetPDClient(), Security: c.security, CheckpointTS: sinceTS, SelectFeature: f.selectFeature, OnRow: f.addRow,
		OnFailure: func(description string, err error) {
			if isRawBoundError(err) {
				f.cancel(c.describePermanentFailure(description, err))
			}
			c.logFailure(f.ctx, description, err)
		},
	})
	f.goroutines.Go(func() { f.cancel(f.describeFailure(f.subscriber.Run(f.ctx))) })
	f.repeatTask("resolve expired locks", stallTimeout/3, f.resolveStalledRanges)
	f.repeatTask("split off the keys that start with r", stallTimeout/3, f.isolateUnreportedSpan)
	return f
}

func (f *feed) selectFeature(store *metapb.Store) string {
	if !isTiKVStore(store) {
		return cdcproto.ChangedKeysFeature
	}
	f.isTiKV.Store(true)
	return ""
}

func (f *feed) addRow(ctx context.Context, row *cdcpb.Event_Row) error {
	if span, isRangeRow := cdcproto.ParseRangeRow(row); isRangeRow {
		f.changes.addChangedSpan(span, row.CommitTs)
	} else if row.Type == cdcpb.Event_COMMIT || row.Type == cdcpb.Event_COMMITTED {
		return f.changes.addChange(ctx, row.Key, changeInterval{row.StartTs, row.CommitTs})
	}
	return nil
}

func (f *feed) describeFailure(err error) error {
	if unserved, isUnserved := errors.AsType[*cdcclient.UnservedError](err); isUnserved {
		return fmt.Errorf("the node at %s of --%s has no change feed; restart it with this release", unserved.Address, f.cluster.flagName)
	}
	return fmt.Errorf("change feed of --%s: %w", f.cluster.flagName, err)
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

// getResolvedTS returns a timestamp up to which every commit has been added to f.changes,
// except those in TiKV's unreportedSpan.
func (f *feed) getResolvedTS() uint64 {
	resolvedTS := uint64(math.MaxUint64)
	f.subscriber.VisitRanges(func(current cdcclient.Range) {
		if f.isReported(current.Span) {
			resolvedTS = min(resolvedTS, current.ResolvedTS)
		}
	})
	return resolvedTS
}

func (f *feed) isReported(span mvcc.Span) bool {
	return !f.isTiKV.Load() || !unreportedSpan.Covers(span)
}

func (f *feed) describeRanges() string {
	counts := map[bool]int{}
	f.subscriber.VisitRanges(func(current cdcclient.Range) { counts[current.IsInitialized]++ })
	return fmt.Sprintf("%d regions subscribed, %d ranges pending", counts[true], counts[false])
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
	f.subscriber.VisitRanges(func(current cdcclient.Range) {
		if current.IsInitialized && current.ResolvedTS < maxStartTS && len(stalled) < maxSearchedRangeCount {
			stalled = append(stalled, current.Span)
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
	// client-go waits for a missing primary lock, and a cut-over can end the grace period meanwhile.
	return c.lockGrace.ResolvePrewrites(ctx, c.store, locks, stallTimeout)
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
	f.subscriber.VisitRanges(func(current cdcclient.Range) {
		isMixed := !current.Span.Intersect(unreportedSpan).IsEmpty() && !unreportedSpan.Covers(current.Span)
		isStalled = isStalled || isMixed && getElapsed(current.ResolvedTS, now) > stallTimeout
	})
	if !isStalled {
		return nil
	}
	first, err := f.cluster.newScanner(unreportedSpan, now).peekRow(f.ctx)
	if first != nil {
		f.cluster.splitAtBounds(f.ctx, false, unreportedSpan)
	}
	return err
}
