package ownership

import (
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/base/clock"
)

const (
	logCollectionInterval = time.Second
	adoptionConcurrency   = 64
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
