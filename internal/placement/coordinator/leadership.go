package coordinator

import (
	"context"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/placement/election"
	"github.com/parvane/kvbridge/internal/placement/record"
	"github.com/parvane/kvbridge/internal/placement/resourcegroup"
	"github.com/parvane/kvbridge/internal/placement/routing"
)

const (
	routerRetryInterval = 200 * time.Millisecond
	pauseCheckInterval  = time.Second
	maxPauseSeconds     = 100 * 365 * 24 * 3600

	// pauseEndCell holds the physical time at which a pause of scheduling ends.
	pauseEndCell = record.Cell[int64]("scheduling-pause-end")
)

// Leadership is the state that exists only during a term.
type Leadership struct {
	*election.Term
	// TokenBuckets throttles the resource groups.
	TokenBuckets resourcegroup.Buckets

	coordinator *Coordinator
	// router is set before routerLoaded is closed.
	router       *routing.Router
	routerLoaded chan struct{}
	pauseMutex   sync.Mutex
	routes       clientRoutes
}

// startLeadership makes timestamps available at once and routing once loaded.
func (c *Coordinator) startLeadership(term *election.Term) {
	leadership := &Leadership{Term: term, coordinator: c, routerLoaded: make(chan struct{})}
	c.leadership.Store(leadership)
	ctx, cancel := context.WithCancel(context.Background())
	c.tasks.Go(func() {
		<-term.Done()
		cancel()
	})
	c.tasks.Go(func() { leadership.runRouter(ctx) })
}

func (l *Leadership) runRouter(ctx context.Context) {
	if !l.loadRouter(ctx) {
		return
	}
	defer l.router.Close()
	runPeriodically(ctx, pauseCheckInterval, func(ctx context.Context) {
		if err := l.endExpiredPause(ctx); err != nil && ctx.Err() == nil {
			l.coordinator.Logger.Warn("cannot check the pause of scheduling", "error", err)
		}
	})
}

func (l *Leadership) loadRouter(ctx context.Context) bool {
	config := l.coordinator.Routing
	config.GetTimestamp = func(ctx context.Context) (uint64, error) {
		timestamp, err := l.Allocate(ctx, 1)
		return timestamp.ToUint64(), err
	}
	for {
		router, err := routing.Start(ctx, config)
		if err == nil {
			l.router = router
			close(l.routerLoaded)
			return true
		}
		if ctx.Err() == nil {
			l.coordinator.Logger.Error("cannot load the routing table", "error", err)
		}
		select {
		case <-ctx.Done():
			return false
		case <-time.After(routerRetryInterval):
		}
	}
}

// GetRouter returns the routing table once it is loaded and the lease confirmed.
func (l *Leadership) GetRouter(ctx context.Context) (*routing.Router, error) {
	select {
	case <-l.routerLoaded:
		if !l.router.IsBootstrapped() {
			// The first adapter may have registered since the table was last read.
			if err := l.router.Refresh(ctx); err != nil {
				return nil, err
			}
		}
		return l.router, l.ConfirmLease(ctx)
	case <-l.Done():
		return nil, election.ErrNotLeader
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// FindCurrent calls find and, on a miss, calls it again on a refreshed table. A
// client can learn a new ID from an adapter first, and takes a miss as final.
func FindCurrent[T any](ctx context.Context, router *routing.Router, find func() (T, bool)) (value T, exists bool, err error) {
	if value, exists = find(); exists {
		return value, true, nil
	}
	if err := router.Refresh(ctx); err != nil {
		return value, false, err
	}
	value, exists = find()
	return value, exists, nil
}

// PauseScheduling stops automatic splits, merges and balancing for the given
// time, across failovers. A time of 0 resumes them.
func (l *Leadership) PauseScheduling(ctx context.Context, seconds int64) error {
	router, err := l.GetRouter(ctx)
	if err != nil {
		return err
	}
	now, err := l.Allocate(ctx, 1)
	if err != nil {
		return err
	}
	l.pauseMutex.Lock()
	defer l.pauseMutex.Unlock()
	// The end is stored first, so that a crash cannot leave an endless pause.
	if _, err := pauseEndCell.Update(ctx, l.coordinator.DB, func(end *int64) error {
		*end = now.Physical + 1000*min(seconds, maxPauseSeconds)
		return nil
	}); err != nil {
		return err
	}
	return router.SetSchedulingPaused(ctx, seconds > 0)
}

func (l *Leadership) endExpiredPause(ctx context.Context) error {
	l.pauseMutex.Lock()
	defer l.pauseMutex.Unlock()
	if !l.router.IsSchedulingPaused() {
		return nil
	}
	end, err := pauseEndCell.Load(ctx, l.coordinator.DB)
	if err != nil {
		return err
	}
	now, err := l.Allocate(ctx, 1)
	if err != nil || end == 0 || now.Physical < end {
		return err
	}
	return l.router.SetSchedulingPaused(ctx, false)
}
