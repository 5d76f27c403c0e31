package log

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/parvane/kvbridge/internal/standin/files"
	"github.com/parvane/kvbridge/internal/standin/protocol"
	"github.com/parvane/kvbridge/internal/standin/wire"
)

// Node is one running log process.
//
// It has no event loop. A goroutine with input locks mutex, steps Raft and calls
// unlockAndFlush, so a commit crosses no channel except the one to the disk.
type Node struct {
	config      Config
	memberIndex int
	directory   *files.Directory
	ctx         context.Context
	cancel      context.CancelCauseFunc
	tasks       sync.WaitGroup
	done        chan struct{}
	closeError  error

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
	leader  *leaderState
	standby standbyState

	applied protocol.Checkpoint
	// checkpoints holds recent values of applied, the candidates for truncation.
	checkpoints        []protocol.Checkpoint
	lastCheckpointTime time.Time
	encodedMap         []byte
	subscribers        []*subscriber

	// hasHeartbeatResponse is set while Raft's output may contain a probe.
	hasHeartbeatResponse bool
	dirtyConns           []*wire.Conn
	messageBuffer        []byte
	entryParts           [][]byte
}

// errStopped is the cause of a requested shutdown.
var errStopped = errors.New("log node was stopped")

// Start loads the data directory and serves config.Listener, which it closes
// when the node stops.
func Start(config Config) (*Node, error) {
	node := &Node{config: config.withDefaults(), done: make(chan struct{})}
	if err := node.open(); err != nil {
		return nil, errors.Join(err, config.Listener.Close())
	}
	node.ctx, node.cancel = context.WithCancelCause(context.Background())
	node.tasks.Go(func() { wire.Serve(node.ctx, config.Listener, node.newSession) })
	node.tasks.Go(node.runWriter)
	node.tasks.Go(node.runRecovery)
	node.tasks.Go(node.runTicker)
	go node.closeAfterStop()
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
	n.store.onError = n.fail
	n.writer = diskWriter{signal: make(chan struct{}, 1), hardState: n.store.hardState}
	n.applied = n.store.checkpoint
	n.connectPeers()
	return nil
}

func (n *Node) closeAfterStop() {
	<-n.ctx.Done()
	n.tasks.Wait()
	for _, peer := range n.peers {
		if peer.endpoint != nil {
			peer.endpoint.Close()
		}
	}
	n.closeError = n.store.file.Close()
	close(n.done)
}

// fail stops the node. It does not block and may be called with the mutex held.
func (n *Node) fail(err error) {
	if n.ctx.Err() == nil {
		slog.Error("log node stops", "address", n.config.Address, "error", err)
	}
	n.cancel(err)
}

// Done is closed once the node has stopped, on request or after an error.
func (n *Node) Done() <-chan struct{} { return n.done }

// Close stops the node and returns the error that stopped it earlier, if any.
func (n *Node) Close() error {
	n.cancel(errStopped)
	<-n.done
	if cause := context.Cause(n.ctx); !errors.Is(cause, errStopped) {
		return cause
	}
	return n.closeError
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
		case <-n.ctx.Done():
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
		retainedBytes.Set(float64(n.store.retainedBytes))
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
