// Package routing is the placement leader's side of region ownership. It answers
// routing queries from memory, detects failed adapters and reassigns their
// regions, and splits, merges and balances regions.
//
// Safety does not depend on there being one Router: every step is a change in
// the store's topology log, validated against the topology that it follows.
package routing

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/rules"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// refreshInterval bounds the delay of changes that no adapter reports, such as
// a registration.
const refreshInterval = 100 * time.Millisecond

// Config configures a Router. A zero setting selects its default.
type Config struct {
	DB kv.DB
	// Dial returns a connection to the adapter at address, without blocking.
	Dial func(address string) (*grpc.ClientConn, error)
	// GetTimestamp allocates a timestamp in the router's term. It is nil only in tests.
	GetTimestamp func(context.Context) (uint64, error)
	// GetCapacity, unless nil, returns the size and the available space of the store's disks, without blocking.
	GetCapacity func() (totalBytes, availableBytes uint64)
	// Logger defaults to slog.Default.
	Logger *slog.Logger

	// SplitBytes is the size of the parts of a region that has grown past one
	// and a half times that size. The default is 256 MiB.
	SplitBytes int64
	// MergeBytes is the largest region that merges into a neighbor. The default
	// is a fifth of SplitBytes.
	MergeBytes int64
	// MergeDelay is how long a region keeps its bounds before it can merge, so
	// that a table split in advance stays split. The default is one hour.
	MergeDelay time.Duration
	// MinBalancedLoad is the load, in requests a second, below which an adapter
	// is not relieved. The default is 300.
	MinBalancedLoad float64
	// DownPeerTimeout is how long regions keep listing a failed adapter, so that
	// a restart changes no peers. The default is one minute.
	DownPeerTimeout time.Duration
	// ScheduleInterval is the period of automatic scheduling. The default is 200 ms.
	ScheduleInterval time.Duration
}

func (c *Config) setDefaults() {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.SplitBytes = cmp.Or(c.SplitBytes, 256<<20)
	c.MergeBytes = cmp.Or(c.MergeBytes, c.SplitBytes/5)
	c.MergeDelay = cmp.Or(c.MergeDelay, time.Hour)
	c.MinBalancedLoad = cmp.Or(c.MinBalancedLoad, 300)
	c.DownPeerTimeout = cmp.Or(c.DownPeerTimeout, time.Minute)
	c.ScheduleInterval = cmp.Or(c.ScheduleInterval, 200*time.Millisecond)
}

// Router serves one term of a placement leader.
type Router struct {
	// isBootstrapped caches a true result of IsBootstrapped.
	isBootstrapped atomic.Bool

	config   Config
	catalog  *topology.Catalog
	stats    *statistics
	suspects topology.Suspects

	// operationLock serializes explicit operations and rounds of automatic
	// scheduling. Failover does not take it. It guards the fields below.
	operationLock *semaphore.Weighted
	scatterIndex  int
	mergeCursor   []byte
	balancer      loadBalancer
	restrictions  rules.Restrictions
	// lastCountStepTime is when balanceCounts last moved regions.
	lastCountStepTime time.Time
	// countBalancingStart is zero in a new cluster.
	countBalancingStart time.Time

	linksMutex sync.Mutex
	links      map[uint64]*link

	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Start loads the topology and starts scheduling. The topology includes every
// change committed before the call, and so everything that an earlier leader
// answered with. ctx bounds only the loading.
func Start(ctx context.Context, config Config) (*Router, error) {
	config.setDefaults()
	r := &Router{config: config, stats: newStatistics(), operationLock: semaphore.NewWeighted(1), links: map[uint64]*link{}}
	r.catalog = topology.NewCatalog(config.DB, r.stats.onRegionsChanged)
	if err := r.Refresh(ctx); err != nil {
		return nil, fmt.Errorf("load the topology: %w", err)
	}
	if r.GetRegionCount() > 1 {
		r.countBalancingStart = time.Now().Add(countBalancingDelay)
	}
	r.lifetime, r.cancel = context.WithCancel(context.WithoutCancel(ctx))
	r.goroutines.Go(r.runLinks)
	r.goroutines.Go(func() { r.runPeriodically("refresh", refreshInterval, r.Refresh) })
	r.goroutines.Go(func() { r.runPeriodically("failover", detectionInterval, newFailureDetector(r).runRound) })
	r.goroutines.Go(func() { r.runPeriodically("scheduling", config.ScheduleInterval, r.runSchedulingRound) })
	return r, nil
}

// Close stops all scheduling. Queries keep answering from the last topology.
func (r *Router) Close() {
	r.cancel()
	r.goroutines.Wait()
}

func (r *Router) runPeriodically(name string, interval time.Duration, runRound func(context.Context) error) {
	var lastLogTime time.Time
	for clock.Sleep(r.lifetime, interval) == nil {
		if err := runRound(r.lifetime); err != nil && r.lifetime.Err() == nil && time.Since(lastLogTime) > time.Second {
			lastLogTime = time.Now()
			r.config.Logger.Warn("routing round failed", "round", name, "error", err)
		}
	}
}

// Refresh makes the queries reflect every change committed before the call. A
// client can learn an id from an adapter first, so call it before answering
// that a store or region does not exist.
func (r *Router) Refresh(ctx context.Context) error {
	_, err := r.catalog.Refresh(ctx)
	return err
}

// Topology returns the newest topology that the router knows.
func (r *Router) Topology() *topology.Topology { return r.catalog.Topology() }
