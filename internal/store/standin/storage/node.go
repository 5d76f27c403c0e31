package storage

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/parvane/kvbridge/internal/store/standin/discovery"
	"github.com/parvane/kvbridge/internal/store/standin/files"
	"github.com/parvane/kvbridge/internal/store/standin/process"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

// Node is one running storage process.
//
// Lock order: diskMutex, then stateMutex.
type Node struct {
	*process.Lifecycle
	config    Config
	directory *files.Directory
	db        *pebble.DB
	tracker   *discovery.Tracker

	// identity is constant once registered is closed.
	identity   identity
	registered chan struct{}

	// applied, active and prefetcher belong to the goroutine that follows the log.
	applied    logState
	active     *generation
	prefetcher prefetcher
	// appliedVersion is stored after generations and readable reflect it.
	appliedVersion atomic.Int64
	// leaderVersion is the version in the log leader's last answer to a report.
	leaderVersion atomic.Int64
	// oldestVersion is raised before Pebble receives anything newer.
	oldestVersion atomic.Int64
	// generations is ordered from oldest to newest. The last one is active.
	generations atomic.Pointer[[]*generation]
	readable    atomic.Pointer[rangeSet]

	// diskMutex serializes writes to Pebble, and guards sampler.
	diskMutex sync.Mutex
	sampler   sizeSampler
	// needsFlush is set when the log leader waits for a change to become durable.
	needsFlush atomic.Bool
	engine     engineState

	// stateMutex guards disk, assigned and the writes to generations and readable.
	stateMutex sync.Mutex
	disk       *diskState
	assigned   rangeSet

	sealSignal, expirySignal, fetchSignal chan struct{}

	// copyFailureTime is when a copy first failed since the last copied chunk, or nil.
	copyFailureTime atomic.Pointer[time.Time]
	copyWarning     rate.Sometimes

	staging    stagingArea
	reads      readScheduler
	load       loadSampler
	statistics atomic.Pointer[shardStatistics]
	diskSpace  atomic.Pointer[protocol.Disk]
}

func newNode(config Config) *Node {
	return &Node{
		Lifecycle: process.NewLifecycle("storage", config.Address),
		config:    config.withDefaults(), registered: make(chan struct{}), copyWarning: rate.Sometimes{Interval: copyWarningInterval},
		sealSignal: make(chan struct{}, 1), expirySignal: make(chan struct{}, 1), fetchSignal: make(chan struct{}, 1),
	}
}

// Start loads the data directory and serves config.Listener, which it closes
// when the node stops.
func Start(config Config) (*Node, error) {
	node := newNode(config)
	if err := node.open(); err != nil {
		return nil, errors.Join(err, node.closeResources(), config.Listener.Close())
	}
	node.Tasks.Go(node.runDiskMonitor)
	node.Tasks.Go(node.runReporter)
	node.Tasks.Go(func() {
		select {
		case <-node.registered:
			node.startTasks()
		case <-node.Context.Done():
		}
		wire.Serve(node.Context, config.Listener, node.newSession)
	})
	node.CloseAfterStop(node.closeResources)
	return node, nil
}

func (n *Node) startTasks() {
	for _, task := range []func() error{n.followLog, n.runExpiry, n.runFlusher, n.runFetcher, n.runStatistics, n.runReadTimeouts, n.runStaging, n.runEngineMonitor} {
		n.Tasks.Go(func() { n.Fail(task()) })
	}
}

func (n *Node) open() (err error) {
	if n.tracker, err = discovery.Start(n.config.Dial, n.config.LogAddresses); err != nil {
		return err
	}
	if n.directory, err = files.Open(n.config.FS, n.config.DataDirectory); err != nil {
		return err
	}
	isRegistered, err := n.directory.ReadFile(identityFileName, &n.identity)
	if err != nil {
		return err
	}
	if n.db, err = openPebble(n.directory, n.config, &n.engine, n.Fail); err != nil {
		return err
	}
	if n.disk, err = readDurableState(n.db); err != nil {
		return err
	}
	if isRegistered {
		close(n.registered)
	} else if n.disk.Index != 0 {
		return errors.Join(files.ErrCorrupt, errors.New(n.directory.GetPath(identityFileName)+" is missing"))
	}
	n.restartWindow()
	return errors.Join(n.openStaging(), n.sampler.load(n.db, n.config.SampleBytes))
}

// restartWindow continues from the disk state with an empty window.
func (n *Node) restartWindow() {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	n.applied, n.assigned = n.disk.logState, n.disk.Assigned
	n.active = newGeneration(n.applied.Version, nil)
	n.raiseOldestVersion(n.applied.Version)
	n.publishReadable()
	n.generations.Store(&[]*generation{n.active})
	n.appliedVersion.Store(int64(n.applied.Version))
}

// publishReadable requires stateMutex.
func (n *Node) publishReadable() {
	readable := getReadable(n.disk.Held, n.assigned)
	n.readable.Store(&readable)
}

func notify(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// closeResources does not flush Pebble: the next start replays the rest from the log.
func (n *Node) closeResources() (err error) {
	if n.tracker != nil {
		n.tracker.Close()
	}
	if n.db != nil {
		err = n.db.Close()
	}
	if n.staging.file != nil {
		err = errors.Join(err, n.staging.file.Close())
	}
	return err
}

// IsReady reports whether the node has applied the current cluster map and holds
// the data of all its shards.
func (n *Node) IsReady() bool {
	clusterMap := n.tracker.GetView().Map
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	return clusterMap != nil && len(clusterMap.Shards) > 0 && n.reads.isCurrent.Load() &&
		len(n.assigned.subtract(*n.readable.Load())) == 0
}
