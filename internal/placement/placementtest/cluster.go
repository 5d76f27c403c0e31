// Package placementtest runs placement members inside a test's process.
package placementtest

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/transporttest"
	"github.com/parvane/kvbridge/internal/placement"
	_ "github.com/parvane/kvbridge/internal/placement/etcdmember/etcdtest" // Shrinks etcd's log segments.
	"github.com/parvane/kvbridge/internal/placement/routing"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	timeout      = time.Minute
	pollInterval = 10 * time.Millisecond
	freeAddress  = "127.0.0.1:0"
)

// Options configure a Cluster. The zero value starts one member in plain text.
type Options struct {
	MemberCount int
	Security    transport.Security
	Routing     routing.Config
	// Configure, if set, adjusts a member's configuration before each of its starts.
	Configure func(index int, config *placement.Config)
}

// Cluster is a set of placement members on loopback ports. Its methods fail the
// test on an error, so they must be called from the test's goroutine.
type Cluster struct {
	t         testing.TB
	db        kv.DB
	options   Options
	directory string
	names     []string
	addresses []string
	// nodes holds nil for a member that is down.
	nodes []*placement.Node
}

// Start returns once all members are ready. They stop when the test ends.
func Start(t testing.TB, db kv.DB, options Options) *Cluster {
	t.Helper()
	count := max(options.MemberCount, 1)
	c := &Cluster{t: t, db: db, options: options, directory: t.TempDir(), nodes: make([]*placement.Node, count)}
	for index := range count {
		c.names = append(c.names, fmt.Sprintf("placement-%d", index))
		c.addresses = append(c.addresses, transporttest.ReserveAddress(t))
	}
	t.Cleanup(func() {
		for index := range c.nodes {
			c.Kill(index)
		}
	})
	for index := range count {
		c.Restart(index)
	}
	c.WaitUntilReady()
	return c
}

// Addresses returns the members' client addresses, which a restart keeps.
func (c *Cluster) Addresses() []string {
	return append([]string(nil), c.addresses...)
}

// Node returns a member, or nil while it is down.
func (c *Cluster) Node(index int) *placement.Node {
	return c.nodes[index]
}

// GetDataDirectory returns a member's data directory.
func (c *Cluster) GetDataDirectory(index int) string {
	return filepath.Join(c.directory, c.names[index])
}

// Restart starts a member that is down, without waiting until it is ready.
func (c *Cluster) Restart(index int) {
	c.t.Helper()
	config := placement.Config{
		Name: c.names[index], MemberNames: c.names, DataDirectory: c.GetDataDirectory(index),
		DB: c.db, Security: c.options.Security, Routing: c.options.Routing,
	}
	var err error
	// A child process between fork and exec can briefly hold the member's previous listener.
	require.Eventually(c.t, func() bool {
		config.Listener, err = config.Security.Listen(c.addresses[index])
		return err == nil
	}, timeout, time.Millisecond, "listen on %s", c.addresses[index])
	config.PeerListener, err = config.Security.Listen(freeAddress)
	require.NoError(c.t, err)
	if c.options.Configure != nil {
		c.options.Configure(index, &config)
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	c.nodes[index], err = placement.Start(ctx, config)
	require.NoError(c.t, err)
	c.addresses[index] = c.nodes[index].Address()
}

// Kill stops a member as a crash would.
func (c *Cluster) Kill(index int) {
	c.t.Helper()
	c.shutDown(index, (*placement.Node).Kill)
}

// Stop stops a member as SIGTERM does.
func (c *Cluster) Stop(index int) {
	c.t.Helper()
	c.shutDown(index, (*placement.Node).Close)
}

func (c *Cluster) shutDown(index int, stop func(*placement.Node) error) {
	c.t.Helper()
	if node := c.nodes[index]; node != nil {
		c.nodes[index] = nil
		require.NoError(c.t, stop(node))
	}
}

// WaitUntilReady returns once every member that is up is ready.
func (c *Cluster) WaitUntilReady() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	for _, node := range c.nodes {
		if node != nil {
			require.NoError(c.t, node.WaitUntilReady(ctx))
		}
	}
}

// WaitForLeader returns the index of the leader once there is one.
func (c *Cluster) WaitForLeader() int {
	c.t.Helper()
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		for index, node := range c.nodes {
			if node != nil && node.IsLeader() {
				return index
			}
		}
	}
	c.t.Fatalf("no placement leader after %v", timeout)
	return -1
}
