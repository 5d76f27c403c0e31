// Package testcluster runs placement and adapters inside a test's process, on
// loopback ports and on any store.
package testcluster

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/parvane/kvbridge/internal/adapter"
	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
	"github.com/parvane/kvbridge/internal/verify/fencecheck"
)

const (
	timeout             = time.Minute
	pollInterval        = 5 * time.Millisecond
	defaultAdapterCount = 3
	testCacheBytes      = 32 << 20
)

// Options configure a Cluster. The zero value starts one placement member and
// three adapters on a new in-memory store.
type Options struct {
	DB           kv.DB
	AdapterCount int
	Placement    placementtest.Options
	// ConfigureAdapter, if set, adjusts an adapter's configuration before each of
	// its starts, for example to wrap its DB or to change its engine settings.
	ConfigureAdapter func(index int, config *adapter.Config)
}

// Cluster is a running cluster, which stops when the test ends. Its methods fail
// the test on an error, so they must be called from the test's goroutine.
type Cluster struct {
	DB        kv.DB
	Placement *placementtest.Cluster

	t         testing.TB
	options   Options
	addresses []string
	// adapters holds nil for an adapter that is down.
	adapters []*adapter.Node
}

// Start returns once all nodes are ready.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	if options.DB == nil {
		options.DB = memkv.New()
	}
	if options.AdapterCount == 0 {
		options.AdapterCount = defaultAdapterCount
	}
	c := &Cluster{DB: options.DB, Placement: placementtest.Start(t, options.DB, options.Placement), t: t, options: options}
	t.Cleanup(func() {
		for index := range c.adapters {
			c.KillAdapter(index)
		}
	})
	for range options.AdapterCount {
		c.AddAdapter()
	}
	return c
}

// PlacementAddresses returns the addresses that clients take as PD's.
func (c *Cluster) PlacementAddresses() []string {
	return c.Placement.Addresses()
}

// NewClient returns a client-go client with default settings.
func (c *Cluster) NewClient() *txnkv.Client {
	c.t.Helper()
	client, err := txnkv.NewClient(c.PlacementAddresses())
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, client.Close()) })
	return client
}

// Adapter returns an adapter, or nil while it is down.
func (c *Cluster) Adapter(index int) *adapter.Node {
	return c.adapters[index]
}

// FindOwner returns the index of the running adapter that owns key.
func (c *Cluster) FindOwner(key []byte) (ownerIndex int) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		for index, node := range c.adapters {
			if node == nil {
				continue
			}
			if owner, _ := node.Regions().GetOwnerByKey(key); owner.IsLocal {
				ownerIndex = index
				return true
			}
		}
		return false
	}, timeout, pollInterval, "no adapter owns key %q", key)
	return ownerIndex
}

// AddAdapter starts another adapter and returns its index.
func (c *Cluster) AddAdapter() int {
	c.t.Helper()
	c.addresses, c.adapters = append(c.addresses, transporttest.ReserveAddress(c.t)), append(c.adapters, nil)
	c.RestartAdapter(len(c.adapters) - 1)
	return len(c.adapters) - 1
}

// RestartAdapter starts an adapter that is down, at its previous address.
func (c *Cluster) RestartAdapter(index int) {
	c.t.Helper()
	config := adapter.Config{
		DB: c.DB, PlacementAddresses: c.PlacementAddresses(), Security: c.options.Placement.Security,
		Engine: engine.DefaultConfig(), MaintenanceInterval: 100 * time.Millisecond,
	}
	config.Engine.CacheBytes = min(config.Engine.CacheBytes, testCacheBytes)
	var err error
	// A child process between fork and exec can briefly hold the adapter's previous listener.
	require.Eventually(c.t, func() bool {
		config.Listener, err = config.Security.Listen(c.addresses[index])
		return err == nil
	}, timeout, pollInterval, "listen on %s", c.addresses[index])
	if c.options.ConfigureAdapter != nil {
		c.options.ConfigureAdapter(index, &config)
	}
	config.DB = fencecheck.DB{DB: config.DB, OnViolation: func(err error) { c.t.Error(err) }}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	node, err := adapter.Start(ctx, config)
	require.NoError(c.t, err)
	c.adapters[index], c.addresses[index] = node, node.Address()
	require.Eventually(c.t, func() bool { return node.CheckReady() == nil }, timeout, pollInterval)
}

// KillAdapter stops an adapter as a crash would.
func (c *Cluster) KillAdapter(index int) {
	if node := c.adapters[index]; node != nil {
		c.adapters[index] = nil
		node.Close()
	}
}

// StopAdapter stops an adapter as SIGTERM does.
func (c *Cluster) StopAdapter(index int) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	node := c.adapters[index]
	c.adapters[index] = nil
	require.NoError(c.t, node.Shutdown(ctx))
}
