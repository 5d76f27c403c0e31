package launcher

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/base/datadir"
	"github.com/parvane/kvbridge/internal/base/transport"
)

const (
	// InfoFileName is the file in the data directory that describes a running cluster.
	InfoFileName = "cluster.json"

	formatVersion = 1
	// startTimeout allows for the replay of a long log after a crash.
	startTimeout = 5 * time.Minute
	stopTimeout  = 5 * time.Second
)

// startOrder lists the groups of roles. Each group needs the groups before it.
var startOrder = [][]string{{RoleLog, RoleStorage}, {RolePlacement}, {RoleAdapter}}

// Config describes a cluster. A zero BasePort, AdapterCount, StorageCount,
// FDBClusterFile, KeyPrefix or TLS setting, or a role that ExtraFlags lacks, means the
// data directory's previous value, or else the default.
type Config struct {
	DataDirectory string
	// Binary is the kvbridge executable. The default is this process's.
	Binary         string
	BasePort       int
	AdapterCount   int
	StorageCount   int
	FDBClusterFile string
	KeyPrefix      string
	Security       transport.Security
	// ExtraFlags holds, by role, flags to append to each node's command line.
	ExtraFlags map[string][]string
	// EditNode, if set, may change each node's Argv before its first start.
	EditNode func(*NodeInfo)
}

// Cluster is a set of running nodes. It never restarts a node by itself.
type Cluster struct {
	// Nodes is in start order.
	Nodes []*Node

	layout      layout
	directory   *datadir.Directory
	reservation io.Closer
	stopOnce    sync.Once
}

// Start creates or reopens a cluster, and returns when every node is ready and InfoFileName is written.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if err := config.resolvePaths(); err != nil {
		return nil, err
	}
	directory, err := datadir.Open(config.DataDirectory, "cluster", formatVersion)
	if err != nil {
		return nil, err
	}
	c := &Cluster{directory: directory}
	if err := c.start(ctx, config); err != nil {
		c.Kill()
		return nil, err
	}
	return c, nil
}

// resolvePaths makes every path absolute, so that a node's Argv works from any directory.
func (config *Config) resolvePaths() (err error) {
	if err := config.Security.Validate(); err != nil {
		return err
	}
	if config.Binary == "" {
		if config.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	security := &config.Security
	for _, path := range []*string{&config.DataDirectory, &config.FDBClusterFile, &security.CAPath, &security.CertPath, &security.KeyPath} {
		if *path != "" {
			if *path, err = filepath.Abs(*path); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Cluster) start(ctx context.Context, config Config) (err error) {
	if err := c.removeInfo(); err != nil {
		return err
	}
	if c.layout, err = resolveLayout(config); err != nil {
		return err
	}
	if err := c.layout.Security.Validate(); err != nil {
		return fmt.Errorf("TLS settings in %s: %w", filepath.Join(config.DataDirectory, layoutFileName), err)
	}
	if c.layout.BasePort == AnyBasePort {
		var block io.Closer
		if c.layout.BasePort, block, err = ReservePorts(ClusterPortCount); err != nil {
			return err
		}
		defer block.Close()
	}
	if c.reservation, err = c.layout.reservePorts(); err != nil {
		return err
	}
	previous, err := readLayout(config.DataDirectory)
	if err != nil {
		return err
	}
	if err := c.layout.writeProvisional(config.DataDirectory); err != nil {
		return err
	}
	for _, roles := range startOrder {
		for _, role := range roles {
			for _, node := range c.layout.planNodes(config, role) {
				if config.EditNode != nil {
					config.EditNode(&node.NodeInfo)
				}
				c.Nodes = append(c.Nodes, node)
			}
		}
	}
	if err = c.StartNodes(ctx); err != nil && ctx.Err() == nil {
		// The nodes may have refused this start's store flags. An interrupted start keeps them.
		previous.BasePort = c.layout.BasePort
		err = errors.Join(err, previous.writeProvisional(config.DataDirectory))
	}
	return err
}

// StartNodes starts every node that is not running, waits until all are ready, and writes the layout and InfoFileName.
func (c *Cluster) StartNodes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, roles := range startOrder {
		nodes := c.GetNodes(roles...)
		for _, node := range nodes {
			if node.IsRunning() {
				continue
			}
			if err := node.Start(); err != nil {
				return err
			}
		}
		if err := waitUntilReady(ctx, nodes); err != nil {
			return err
		}
		if slices.Contains(roles, RolePlacement) {
			if err := c.layout.writeStoreSettings(c.directory.Path); err != nil {
				return err
			}
		}
	}
	if err := c.layout.write(c.directory.Path); err != nil {
		return err
	}
	return writeJSON(filepath.Join(c.directory.Path, InfoFileName), c.GetInfo())
}

// GetNodes returns the nodes that have one of the roles.
func (c *Cluster) GetNodes(roles ...string) (nodes []*Node) {
	for _, role := range roles {
		for _, node := range c.Nodes {
			if node.Role == role {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// GetPDAddresses returns the addresses that clients connect to.
func (c *Cluster) GetPDAddresses() []string { return c.layout.getAddresses(RolePlacement) }

// GetDataDirectory returns the absolute data directory.
func (c *Cluster) GetDataDirectory() string { return c.directory.Path }

// KillNodes sends SIGKILL to all nodes at once and waits for them. StartNodes restarts them.
func (c *Cluster) KillNodes() { forEachNode(c.Nodes, (*Node).Kill) }

// Stop stops the nodes in reverse start order and releases the data directory and the ports.
func (c *Cluster) Stop() {
	c.release(func() {
		for i := len(startOrder) - 1; i >= 0; i-- {
			forEachNode(c.GetNodes(startOrder[i]...), (*Node).Stop)
		}
	})
}

// Kill is Stop with SIGKILL.
func (c *Cluster) Kill() { c.release(c.KillNodes) }

func (c *Cluster) release(stopNodes func()) {
	c.stopOnce.Do(func() {
		_ = c.removeInfo() // the next start removes it too
		stopNodes()
		if c.reservation != nil {
			_ = c.reservation.Close()
		}
		_ = c.directory.Close()
	})
}

func forEachNode(nodes []*Node, action func(*Node)) {
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() { action(node) })
	}
	group.Wait()
}
