// Package ownershiptest runs ownership managers and a router in one process,
// over an in-memory store and network. Under Run, time is simulated, so tests
// use production timeouts and do not depend on the machine's load.
package ownershiptest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/placement/routing"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// Options configure a Cluster.
type Options struct {
	AdapterCount int
	// Routing is the template of the router's configuration.
	Routing routing.Config
	// IsSchedulingEnabled leaves automatic scheduling on.
	IsSchedulingEnabled bool
	Limits              kv.Limits
	// Store, unless nil, replaces a new store with Limits. The cluster closes it.
	Store kv.DB
	// StoreLatency delays the reply of each read version, read and commit of an adapter.
	StoreLatency time.Duration
	// LeaseDuration defaults to ownership.DefaultLeaseDuration.
	LeaseDuration time.Duration
	// ConfigureAdapter, if set, adjusts the configuration before each start of an adapter.
	ConfigureAdapter func(*ownership.Config)
}

// Cluster is a set of adapters with a router.
type Cluster struct {
	t       *testing.T
	options Options
	// Store is the store itself, without faults.
	Store kv.DB
	// RouterDB is the router's connection to the store.
	RouterDB *faultkv.DB
	// BeforeTimestampReply, if set, runs after a timestamp is allocated for an
	// adapter and before the adapter gets it.
	BeforeTimestampReply atomic.Pointer[func(context.Context) error]

	router        atomic.Pointer[routing.Router]
	lastTimestamp atomic.Uint64
	mutex         sync.Mutex
	adapters      []*Adapter
}

// Adapter is one adapter process.
type Adapter struct {
	*ownership.Manager
	Address string
	// DB is the adapter's connection to the store.
	DB *faultkv.DB
	// ClockOffset is added to the lease clock, as a suspension of the machine would.
	ClockOffset atomic.Int64
	// BusyTime is what the adapter reports as its CPU time for each core.
	BusyTime atomic.Int64
	// IsCutOffFromPlacement makes the adapter's requests for a timestamp time out.
	IsCutOffFromPlacement atomic.Bool

	server   *grpc.Server
	listener *transporttest.PipeListener
}

// Run runs test on a new cluster in simulated time.
func Run(t *testing.T, options Options, test func(*testing.T, *Cluster)) {
	synctest.Test(t, func(t *testing.T) { test(t, Start(t, options)) })
}

// Start returns a cluster that is checked for consistency and stopped when the test ends.
func Start(t *testing.T, options Options) *Cluster {
	c := &Cluster{t: t, options: options, Store: options.Store}
	if c.Store == nil {
		c.Store = memkv.NewWithOptions(memkv.Options{Limits: options.Limits})
	}
	c.RouterDB = faultkv.Wrap(c.Store)
	t.Cleanup(c.stop)
	for range options.AdapterCount {
		c.AddAdapter()
	}
	c.RestartRouter()
	require.NoError(t, c.Router().SetSchedulingPaused(t.Context(), !options.IsSchedulingEnabled))
	return c
}

func (c *Cluster) stop() {
	if router := c.Router(); router != nil {
		router.Close()
	}
	for _, adapter := range c.ListAdapters() {
		adapter.Kill()
	}
	report, err := topology.Check(context.Background(), c.Store)
	require.NoError(c.t, errors.Join(c.RouterDB.Close(), c.Store.Close(), err))
	require.Empty(c.t, report.Problems)
}

// Router returns the current router.
func (c *Cluster) Router() *routing.Router { return c.router.Load() }

// RestartRouter replaces the router, as a placement failover does.
func (c *Cluster) RestartRouter() {
	if previous := c.Router(); previous != nil {
		previous.Close()
	}
	config := c.options.Routing
	config.DB, config.Dial, config.Logger = c.RouterDB, c.DialAdapter, slog.New(slog.DiscardHandler)
	router, err := routing.Start(c.t.Context(), config)
	require.NoError(c.t, err)
	c.router.Store(router)
}

// DialAdapter connects to the control service of the adapter at address.
func (c *Cluster) DialAdapter(address string) (*grpc.ClientConn, error) {
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		if adapter := c.findAdapter(func(adapter *Adapter) bool { return adapter.Address == address }); adapter != nil {
			return adapter.listener.DialContext(ctx)
		}
		return nil, fmt.Errorf("nothing listens on %s", address)
	}
	return grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(dial))
}

// findAdapter returns the most recently started adapter that matches, or nil.
func (c *Cluster) findAdapter(matches func(*Adapter) bool) *Adapter {
	adapters := c.ListAdapters()
	for index := len(adapters) - 1; index >= 0; index-- {
		if matches(adapters[index]) {
			return adapters[index]
		}
	}
	return nil
}

// GetAdapter returns the newest process with the given store id, or nil.
func (c *Cluster) GetAdapter(storeID uint64) *Adapter {
	return c.findAdapter(func(adapter *Adapter) bool { return adapter.StoreID() == storeID })
}

// ListAdapters returns every process that was started, in order.
func (c *Cluster) ListAdapters() []*Adapter {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.adapters[:len(c.adapters):len(c.adapters)]
}

// AddAdapter starts an adapter at a new address.
func (c *Cluster) AddAdapter() *Adapter {
	adapter, err := c.StartAdapter(fmt.Sprintf("adapter-%d:1", len(c.ListAdapters())))
	require.NoError(c.t, err)
	return adapter
}

// StartAdapter starts an adapter at address.
func (c *Cluster) StartAdapter(address string) (*Adapter, error) {
	adapter := &Adapter{Address: address, DB: faultkv.Wrap(c.Store)}
	db := kv.DB(adapter.DB)
	if c.options.StoreLatency > 0 {
		db = delayedDB{DB: db, latency: c.options.StoreLatency}
	}
	engineConfig := engine.DefaultConfig()
	engineConfig.GetSafePoint = func(context.Context) (uint64, error) { return 0, nil }
	engineConfig.OwnershipCheck, engineConfig.CacheBytes, engineConfig.LockTableBytes = engine.CheckLease, 1<<20, 1<<20
	startTime := time.Now()
	config := ownership.Config{
		DB: db, Address: address, Labels: map[string]string{"zone": "a"}, Engine: engineConfig, Dial: c.DialAdapter,
		LeaseDuration: c.options.LeaseDuration,
		GetTimestamp: func(ctx context.Context) (uint64, error) {
			if adapter.IsCutOffFromPlacement.Load() {
				<-ctx.Done()
				return 0, ctx.Err()
			}
			return c.getTimestampForAdapter(ctx)
		},
		ReadBusyTime: func() time.Duration { return time.Duration(adapter.BusyTime.Load()) },
		Logger:       slog.New(slog.DiscardHandler),
		ReadClock:    func() time.Duration { return time.Since(startTime) + time.Duration(adapter.ClockOffset.Load()) },
	}
	if c.options.ConfigureAdapter != nil {
		c.options.ConfigureAdapter(&config)
	}
	var err error
	if adapter.Manager, err = ownership.Start(c.t.Context(), config); err != nil {
		return nil, errors.Join(err, adapter.DB.Close())
	}
	adapter.server, adapter.listener = grpc.NewServer(), transporttest.NewPipeListener()
	adapter.RegisterService(adapter.server)
	go func() { _ = adapter.server.Serve(adapter.listener) }()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.adapters = append(c.adapters, adapter)
	return adapter, nil
}

// Kill stops the adapter as a crash does.
func (a *Adapter) Kill() {
	_ = a.DB.Close()
	a.Close()
	a.server.Stop()
}

// NextTimestamp returns a timestamp above all earlier ones.
func (c *Cluster) NextTimestamp() uint64 { return c.lastTimestamp.Add(1) }

func (c *Cluster) getTimestampForAdapter(ctx context.Context) (uint64, error) {
	timestamp := c.NextTimestamp()
	if hook := c.BeforeTimestampReply.Load(); hook != nil {
		return timestamp, (*hook)(ctx)
	}
	return timestamp, nil
}

// ReadTopology returns the topology that the store holds now.
func (c *Cluster) ReadTopology() *topology.Topology {
	view, err := topology.NewCatalog(c.Store, nil).Refresh(c.t.Context())
	require.NoError(c.t, err)
	return view
}

// WaitUntil fails the test unless condition turns true within timeout. It
// returns the time that it waited.
func (c *Cluster) WaitUntil(timeout time.Duration, description string, condition func() bool) time.Duration {
	c.t.Helper()
	startTime := time.Now()
	for !condition() {
		require.Less(c.t, time.Since(startTime), timeout, "timeout waiting until %s", description)
		time.Sleep(10 * time.Millisecond)
	}
	return time.Since(startTime)
}
