package log

import (
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/parvane/kvbridge/internal/store/standin/files"
	"github.com/parvane/kvbridge/internal/store/standin/process"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

// Node is one running log process.
//
// It has no event loop. A goroutine with input locks mutex, steps Raft and calls
// unlockAndFlush, so a commit crosses no channel except the one to the disk.
type Node struct {
	*process.Lifecycle
	config      Config
	memberIndex int
	directory   *files.Directory

	mutex    sync.Mutex
	identity identity
	store    *entryStore
	writer   diskWriter
	// peers is indexed like identity.Members. This node's element is unused.
	peers [protocol.MemberCount]peer
	// raft is nil until both peers have answered; see recovery.go.
	raft *raft.RawNode
	// votingFloor is the oldest log for which this node may vote.
	votingFloor logPosition
	// leader is nil unless this node leads and has applied all earlier terms.
	leader *leaderState

	applied protocol.Checkpoint
	// checkpoints holds recent values of applied, the candidates for truncation.
	checkpoints        []protocol.Checkpoint
	lastCheckpointTime time.Time
	// truncationIndex is the highest one of the applied ticks.
	truncationIndex uint64
	encodedMap      []byte
	subscribers     []*subscriber
	// leaderlessReportTimes holds when each storage node last reported to this node as a follower.
	leaderlessReportTimes map[protocol.NodeID]time.Time
	clients               clientTable
	// missingClientRoundCount counts the consecutive polls of the followers in which one had more clients.
	missingClientRoundCount int

	// hasHeartbeatResponse is set while Raft's output may contain a probe.
	hasHeartbeatResponse bool
	dirtyConns           []*wire.Conn
	messageBuffer        []byte
	entryParts           [][]byte
}

// Start loads the data directory and serves config.Listener, which it closes
// when the node stops.
func Start(config Config) (*Node, error) {
	node := &Node{config: config.withDefaults(), Lifecycle: process.NewLifecycle("log", config.Address)}
	if err := node.open(); err != nil {
		return nil, errors.Join(err, config.Listener.Close())
	}
	node.Tasks.Go(func() { wire.Serve(node.Context, config.Listener, node.newSession) })
	node.Tasks.Go(node.runWriter)
	node.Tasks.Go(node.runRecovery)
	node.Tasks.Go(node.runTicker)
	node.Tasks.Go(node.runFollowerMonitor)
	node.CloseAfterStop(node.closeResources)
	return node, nil
}

func (n *Node) open() (err error) {
	if n.memberIndex, err = n.config.findMemberIndex(); err != nil {
		return err
	}
	if n.directory, err = files.Open(n.config.FS, n.config.DataDirectory); err != nil {
		return err
	}
	if err = n.loadIdentity(); err == nil {
		n.store, err = openEntryStore(n.directory, n.config.SegmentBytes)
	}
	if err != nil {
		return err
	}
	n.store.onError = n.Fail
	n.writer = diskWriter{signal: make(chan struct{}, 1), hardState: n.store.hardState}
	n.applied = n.store.checkpoint
	n.leaderlessReportTimes = map[protocol.NodeID]time.Time{}
	n.clients = clientTable{}
	n.connectPeers()
	return nil
}

func (n *Node) closeResources() error {
	for _, peer := range n.peers {
		if peer.endpoint != nil {
			peer.endpoint.Close()
		}
	}
	return n.store.file.Close()
}

// IsReady reports whether the node has caught up and knows a leader.
func (n *Node) IsReady() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.raft != nil && n.hasReachedVotingFloor() && n.raft.BasicStatus().Lead != raft.None
}

func (n *Node) runTicker() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-n.Context.Done():
			return
		}
		n.mutex.Lock()
		if n.raft != nil {
			n.raft.Tick()
			n.processReady()
		}
		if n.leader != nil {
			n.tickLeader(time.Now())
		}
		retainedBytes.Set(float64(n.store.getRetainedBytes()))
		n.unlockAndFlush()
	}
}

// markDirty makes the next unlockAndFlush flush conn.
func (n *Node) markDirty(conn *wire.Conn) {
	if !slices.Contains(n.dirtyConns, conn) {
		n.dirtyConns = append(n.dirtyConns, conn)
	}
}

// unlockAndFlush processes Raft's output, releases the mutex and sends what was
// enqueued, in the order in which the connections were marked.
func (n *Node) unlockAndFlush() {
	n.processReady()
	var storage [16]*wire.Conn
	conns := append(storage[:0], n.dirtyConns...)
	clear(n.dirtyConns)
	n.dirtyConns = n.dirtyConns[:0]
	n.mutex.Unlock()
	for _, conn := range conns {
		conn.Flush()
	}
}
