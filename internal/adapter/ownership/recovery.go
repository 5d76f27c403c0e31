package ownership

import (
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/base/clock"
)

const (
	logCollectionInterval = time.Second
	adoptionConcurrency   = 64
	// prefetchDelay outlasts the suspicion of an adapter that is merely the last to return from a store outage.
	prefetchDelay = 150 * time.Millisecond
)

// engineLease implements engine.Lease.
type engineLease struct {
	*lease
	manager *Manager
}

// IsRevoked implements engine.Lease.
func (l engineLease) IsRevoked(incarnation uint64) bool {
	return l.manager.IsIncarnationRevoked(incarnation)
}

// runLogPrefetches reads the logs of suspect adapters while their leases run out.
func (i *incarnation) runLogPrefetches() {
	var prefetches sync.WaitGroup
	defer prefetches.Wait()
	for ctx := i.lease.lifetime; ctx.Err() == nil; {
		storeIDs, changed := i.manager.suspects.Get()
		select {
		case <-changed:
			continue
		case <-ctx.Done():
			return
		case <-time.After(prefetchDelay):
		}
		for _, storeID := range storeIDs {
			if adapter := i.manager.Topology().GetAdapter(storeID); storeID != i.storeID && adapter.HoldsFence() {
				prefetches.Go(func() { i.engine.PrefetchLog(ctx, adapter.Incarnation) })
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// runLogCollection loads the owned regions that have entries in a revoked incarnation's
// log and that no request has opened, so that the log can be deleted.
func (i *incarnation) runLogCollection() {
	ctx := i.lease.lifetime
	for clock.Sleep(ctx, logCollectionInterval) == nil {
		regionKeys, err := i.engine.CollectRevokedLogs()
		if err != nil && i.lease.IsValid() {
			i.manager.config.Logger.Warn("cannot collect the commit logs of revoked adapters", "error", err)
		}
		var loads errgroup.Group
		loads.SetLimit(adoptionConcurrency)
		for _, key := range regionKeys {
			if opened, _, refusal := i.openRegion(i.manager.Topology().FindRegion(key).ID); refusal == nil {
				loads.Go(func() error { return opened.Range.Load(ctx) })
			}
		}
		_ = loads.Wait() // The next round repeats a failed load.
	}
}
