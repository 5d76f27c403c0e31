package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wal"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

const (
	// These bound the staged blocks that are unsynced and retained. At a bound a
	// block is refused, and its client sends it through the log instead.
	maxUnsyncedStagingBytes = 64 << 20
	maxRetainedStagingBytes = 8 << 30
	stagingCleanupInterval  = time.Second
)

type stagingRequest struct {
	conn  *wire.Conn
	frame wire.Frame
	// id and readVersion are decoded from frame.
	id          protocol.PayloadID
	readVersion kv.Version
}

// stagingSegment summarizes one segment of the staging file.
type stagingSegment struct {
	ids            []protocol.PayloadID
	byteCount      int64
	maxReadVersion kv.Version
}

// stagingArea holds blocks that clients sent directly, to keep their bytes off the log.
//
// A commit's version is at most its read version plus the version window. Once
// Pebble is durable past that version, no replay can ask for the block.
type stagingArea struct {
	file   *wal.Log
	signal chan struct{}
	// durableVersion is the version of what a crash would leave in Pebble.
	durableVersion atomic.Int64

	mutex         sync.Mutex
	queue         []stagingRequest
	unsyncedBytes int
	retainedBytes int64
	positions     map[protocol.PayloadID]wal.Position
	segments      map[uint64]*stagingSegment
}

func (n *Node) openStaging() (err error) {
	area := &n.staging
	area.signal, area.positions, area.segments = make(chan struct{}, 1), map[protocol.PayloadID]wal.Position{}, map[uint64]*stagingSegment{}
	area.file, err = wal.Open(n.directory, wal.Options{SegmentBytes: n.config.StagingSegmentBytes}, func(position wal.Position, payload []byte) error {
		request, err := protocol.DecodeStageRequest(payload)
		area.addPosition(request.ID, request.ReadVersion, position)
		return err
	})
	return err
}

func (a *stagingArea) addPosition(id protocol.PayloadID, readVersion kv.Version, position wal.Position) {
	segment := a.segments[position.Segment]
	if segment == nil {
		segment = &stagingSegment{}
		a.segments[position.Segment] = segment
	}
	segment.ids, segment.maxReadVersion = append(segment.ids, id), max(segment.maxReadVersion, readVersion)
	segment.byteCount += int64(position.Length)
	a.retainedBytes += int64(position.Length)
	a.positions[id] = position
}

func (n *Node) handleStage(conn *wire.Conn, frame wire.Frame) error {
	request, err := protocol.DecodeStageRequest(frame.Payload)
	if err != nil {
		return err
	}
	area := &n.staging
	area.mutex.Lock()
	defer area.mutex.Unlock()
	switch {
	case request.ClusterID != n.identity.ClusterID || !slices.Contains(request.Block.Team[:], n.identity.Node):
		conn.Enqueue(protocol.StatusStaleMap, frame.ID)
	case request.ReadVersion > kv.Version(n.appliedVersion.Load())+n.config.VersionWindow:
		conn.Enqueue(protocol.StatusFutureVersion, frame.ID)
	case area.unsyncedBytes > maxUnsyncedStagingBytes || area.retainedBytes > maxRetainedStagingBytes:
		conn.Enqueue(protocol.StatusThrottled, frame.ID)
	default:
		area.queue = append(area.queue, stagingRequest{conn, frame, request.ID, request.ReadVersion})
		area.unsyncedBytes += len(frame.Payload)
		notify(area.signal)
	}
	return nil
}

// runStaging syncs the queued blocks in groups and removes obsolete segments.
func (n *Node) runStaging() (err error) {
	ticker := time.NewTicker(stagingCleanupInterval)
	defer ticker.Stop()
	for err == nil {
		select {
		case <-n.staging.signal:
			err = n.staging.syncQueue(n.identity.Node)
		case <-ticker.C:
			err = n.staging.removeObsolete(n.config.VersionWindow)
		case <-n.Context.Done():
			err = n.Context.Err()
		}
	}
	return err
}

// syncQueue acknowledges with the node's ID, by which a client notices that the
// address now belongs to another member of the team.
func (a *stagingArea) syncQueue(node protocol.NodeID) error {
	a.mutex.Lock()
	group := a.queue
	a.queue = nil
	a.mutex.Unlock()
	if a.file.IsSegmentFull() {
		if err := a.file.StartSegment(); err != nil {
			return err
		}
	}
	positions := make([]wal.Position, len(group))
	for index, request := range group {
		positions[index] = a.file.Append(request.frame.Payload)
	}
	if err := a.file.Sync(); err != nil {
		return err
	}
	a.mutex.Lock()
	for index, request := range group {
		a.addPosition(request.id, request.readVersion, positions[index])
		a.unsyncedBytes -= len(request.frame.Payload)
		request.conn.Enqueue(protocol.StatusOK, request.frame.ID, protocol.AppendNodeID(nil, node))
		stagedBytes.Add(float64(len(request.frame.Payload)))
	}
	a.mutex.Unlock()
	for _, request := range group {
		request.conn.Flush()
	}
	return nil
}

func (a *stagingArea) removeObsolete(window kv.Version) error {
	firstNeeded := uint64(math.MaxUint64)
	a.mutex.Lock()
	for _, sequence := range slices.Sorted(maps.Keys(a.segments)) {
		segment := a.segments[sequence]
		if int64(segment.maxReadVersion+window) >= a.durableVersion.Load() {
			firstNeeded = sequence
			break
		}
		for _, id := range segment.ids {
			delete(a.positions, id)
		}
		a.retainedBytes -= segment.byteCount
		delete(a.segments, sequence)
	}
	stagingRetainedBytes.Set(float64(a.retainedBytes))
	a.mutex.Unlock()
	return a.file.RemoveBefore(firstNeeded)
}

// applyReference applies a staged block. A node lacks one only if its disk was
// replaced, damaged or is old. It has then missed mutations, so its assignments start anew
// and the fetcher copies its shards from the other replicas.
func (n *Node) applyReference(reference protocol.Block, version kv.Version) error {
	id, _, err := reference.DecodeReference()
	if err != nil {
		return err
	}
	n.staging.mutex.Lock()
	position, isStaged := n.staging.positions[id]
	n.staging.mutex.Unlock()
	if isStaged {
		payload, err := n.staging.file.Read(position)
		request, decodeError := protocol.DecodeStageRequest(payload)
		if err := errors.Join(err, decodeError); err != nil {
			return fmt.Errorf("cannot read a staged block: %w", err)
		}
		return n.applyBlock(request.Block, version)
	}
	return n.restartAssignments(version)
}

// restartAssignments gives up every held range after the mutations of version were missed.
// That includes a copy of a later version: the replay writes older mutations over it, and
// only a complete replay supersedes them again.
func (n *Node) restartAssignments(version kv.Version) error {
	n.diskMutex.Lock()
	defer n.diskMutex.Unlock()
	n.stateMutex.Lock()
	n.applied.Assigned = n.applied.Assigned.replaceOldVersions(version, version)
	n.assigned = n.applied.Assigned
	state := n.disk
	n.stateMutex.Unlock()
	if len(state.Held) == 0 {
		return nil
	}
	slog.Warn("storage node lacks a staged block and copies its shards again", "index", n.applied.Index)
	defer n.needsFlush.Store(true)
	return n.writeToDisk(&diskState{logState: state.logState}, func(*diskWriter) error { return nil })
}
