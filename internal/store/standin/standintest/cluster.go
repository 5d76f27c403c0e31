// Package standintest runs a stand-in store inside a test process, on in-memory
// disks that lose their unsynced writes in a crash.
package standintest

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/client"
	"github.com/parvane/kvbridge/internal/store/standin/log"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/storage"
)

// DataDirectory is the path of each process's data on its own disk.
const DataDirectory = "/data"

// Options configures a Cluster. The zero value is three storage nodes with default limits.
type Options struct {
	StorageNodeCount int
	Limits           kv.Limits
	// Log and Storage are templates. The cluster fills in addresses and disks.
	Log     log.Config
	Storage storage.Config
	// LinkBytesPerSecond, if set, limits each direction of each connection.
	LinkBytesPerSecond int
	// WrapFS, if set, intercepts the file operations of the process at address.
	WrapFS func(address string, disk vfs.FS) vfs.FS
}

// Server is what log and storage nodes have in common.
type Server interface {
	Done() <-chan struct{}
	Close() error
	IsReady() bool
}

// Process is one log or storage node, running or not.
type Process struct {
	// Address is a name on the cluster's Network.
	Address string
	// Disk may be replaced while the process is not running.
	Disk *vfs.MemFS
	// Server is nil while the process is not running.
	Server Server

	cluster *Cluster
	start   func(disk vfs.FS, listener net.Listener) (Server, error)
}

// Cluster is a running store. One goroutine at a time may change it.
type Cluster struct {
	Network *Network
	Logs    []*Process
	Storage []*Process

	t       testing.TB
	options Options
	mutex   sync.Mutex
}

// Start runs a cluster until the test ends.
func Start(t testing.TB, options Options) *Cluster {
	options.Limits = cmp.Or(options.Limits, kv.DefaultLimits())
	options.Log.VersionWindow, options.Storage.VersionWindow = options.Limits.VersionWindow, options.Limits.VersionWindow
	options.Log.SegmentBytes = cmp.Or(options.Log.SegmentBytes, 1<<20)
	options.Storage.CacheBytes = cmp.Or(options.Storage.CacheBytes, 8<<20)
	options.Storage.MemTableBytes = cmp.Or(options.Storage.MemTableBytes, 4<<20)
	cluster := &Cluster{Network: newNetwork(), t: t, options: options}
	cluster.Network.linkBytesPerSecond = options.LinkBytesPerSecond
	for index := range protocol.MemberCount {
		cluster.Logs = append(cluster.Logs, cluster.NewLog(fmt.Sprintf("log%d", index)))
	}
	for _, process := range cluster.Logs {
		process.Start()
	}
	for range cmp.Or(options.StorageNodeCount, protocol.ReplicaCount) {
		cluster.AddStorage("")
	}
	return cluster
}

func (c *Cluster) newProcess(address string) *Process {
	process := &Process{Address: address, Disk: vfs.NewCrashableMem(), cluster: c}
	c.t.Cleanup(func() {
		if process.Server != nil {
			require.NoError(c.t, process.Server.Close(), "process %s", address)
		}
	})
	return process
}

// GetLogAddresses returns the addresses of Logs.
func (c *Cluster) GetLogAddresses() (addresses []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, process := range c.Logs {
		addresses = append(addresses, process.Address)
	}
	return addresses
}

// NewLog returns a stopped log process, which must be put in Logs before it starts.
func (c *Cluster) NewLog(address string) *Process {
	process := c.newProcess(address)
	process.start = func(disk vfs.FS, listener net.Listener) (Server, error) {
		config := c.options.Log
		config.DataDirectory, config.FS, config.Listener, config.Dial = DataDirectory, disk, listener, c.Network.NewDialer(address)
		config.Address, config.Peers = address, c.GetLogAddresses()
		return log.Start(config)
	}
	return process
}

// AddStorage starts another storage node. An empty failureDomain is a new one.
func (c *Cluster) AddStorage(failureDomain string) *Process {
	process := c.newProcess(fmt.Sprintf("storage%d", len(c.Storage)))
	process.start = func(disk vfs.FS, listener net.Listener) (Server, error) {
		config := c.options.Storage
		config.DataDirectory, config.FS, config.Listener, config.Dial = DataDirectory, disk, listener, c.Network.NewDialer(process.Address)
		config.Address, config.LogAddresses, config.FailureDomain = process.Address, c.GetLogAddresses(), failureDomain
		return storage.Start(config)
	}
	c.Storage = append(c.Storage, process)
	process.Start()
	return process
}

// Open returns a client that is closed when the test ends.
func (c *Cluster) Open() *client.DB {
	db, err := client.Open(client.Config{LogAddresses: c.GetLogAddresses(), Dial: c.Network.NewDialer("client"), Limits: c.options.Limits})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, db.Close()) })
	return db
}

// FindLeader waits for a log leader and returns its index in Logs.
func (c *Cluster) FindLeader(ctx context.Context, db *client.DB) int {
	status, err := db.GetStatus(ctx)
	require.NoError(c.t, err)
	for index, process := range c.Logs {
		if process.Address == status.Leader {
			return index
		}
	}
	c.t.Fatalf("leader %s is not a log process", status.Leader)
	return 0
}

// CrashAll cuts the power of all running processes at the same moment.
func (c *Cluster) CrashAll() {
	processes := append(c.Logs[:len(c.Logs):len(c.Logs)], c.Storage...)
	for _, process := range processes {
		c.Network.SetIsolated(process.Address, true)
	}
	for _, process := range processes {
		if process.Server != nil {
			require.NoError(c.t, process.Crash())
		}
	}
}

// TryStart starts the process on its Disk.
func (p *Process) TryStart() error {
	listener, err := p.cluster.Network.listen(p.Address)
	if err != nil {
		return err
	}
	var disk vfs.FS = p.Disk
	if wrap := p.cluster.options.WrapFS; wrap != nil {
		disk = wrap(p.Address, disk)
	}
	p.cluster.Network.SetIsolated(p.Address, false)
	server, err := p.start(disk, listener)
	if err == nil {
		p.Server = server
	}
	return err
}

// Start is TryStart, and fails the test on an error.
func (p *Process) Start() { require.NoError(p.cluster.t, p.TryStart()) }

// CopyDisk returns what a power loss would leave of the disk.
func (p *Process) CopyDisk() *vfs.MemFS { return p.Disk.CrashClone(vfs.CrashCloneCfg{}) }

// Crash cuts the power: the process sends nothing more and loses its unsynced
// writes. It returns the error that had already stopped the process, if any.
func (p *Process) Crash() error {
	p.cluster.Network.SetIsolated(p.Address, true)
	p.Disk = p.CopyDisk()
	err := p.Server.Close()
	p.Server = nil
	p.cluster.Network.SetIsolated(p.Address, false)
	return err
}
