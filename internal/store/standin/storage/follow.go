package storage

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

const (
	// generationCount is the number of generations in a full window.
	generationCount = 5
	// These bound a generation. At either bound the next one starts.
	maxGenerationBytes     = 96 << 20
	maxGenerationMarkCount = 8192
	// mutationsPerLock bounds how long a commit blocks readers.
	mutationsPerLock = 128
)

// followLog applies the committed log until the node stops. Every log node has
// the same committed entries, so the choice of one affects only the lag.
func (n *Node) followLog() error {
	source := logSource{dial: n.config.Dial, getView: n.tracker.GetView, node: n.identity.Node, appliedVersion: &n.appliedVersion, leaderVersion: &n.leaderVersion}
	for address := source.getPreferredAddress(); ; {
		ctx, cancel := context.WithCancel(n.Context)
		nextAddress := make(chan string)
		go func(current string) {
			next := source.selectNextAddress(ctx, current)
			cancel()
			nextAddress <- next
		}(address)
		err := n.followStream(ctx, address)
		cancel()
		address = <-nextAddress
		if err = cmp.Or(err, clock.Sleep(n.Context, 5*time.Millisecond)); err != nil {
			return err
		}
	}
}

// followStream returns nil when ctx or the connection ends, and otherwise a fatal error.
func (n *Node) followStream(ctx context.Context, address string) error {
	if address == "" {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// progress is odd while a frame is being applied.
	var progress atomic.Uint64
	var stream atomic.Pointer[wire.Conn]
	go func() {
		waitForStall(ctx, &progress, &stream)
		cancel()
	}()
	conn, err := wire.Dial(ctx, n.config.Dial, address)
	if err != nil {
		return nil //nolint:nilerr // The caller tries another log node.
	}
	stream.Store(conn)
	context.AfterFunc(ctx, conn.Close)
	defer n.publishApplied()
	// The stream repeats the last applied entry for checkLastEntry.
	conn.Send(protocol.KindSubscribe, 0, protocol.EncodeJSON(protocol.SubscribeRequest{
		ClusterID: n.identity.ClusterID, Node: n.identity.Node, Index: max(n.applied.Index, 1) - 1,
	}))
	for frame, err := conn.ReadFrame(); err == nil; frame, err = conn.ReadFrame() {
		if !frame.IsPing() {
			progress.Add(1)
			if err := n.applyFrame(frame); err != nil {
				return fmt.Errorf("cannot apply log entry %d: %w", frame.ID, err)
			}
			progress.Add(1)
		}
		if !conn.HasBufferedFrame() {
			n.publishApplied()
		}
	}
	return nil
}

func (n *Node) applyFrame(frame wire.Frame) error {
	if frame.ID <= n.applied.Index {
		return n.checkLastEntry(frame)
	}
	if frame.Kind == protocol.KindCheckpoint {
		return n.restartFromCheckpoint(frame.Payload)
	}
	entry := protocol.Entry(frame.Payload)
	if frame.Kind != protocol.KindEntry || entry.IsEmpty() || entry.Version() <= n.applied.Version {
		return protocol.ErrMalformed
	}
	if err := n.rotateGeneration(entry.Version()); err != nil {
		return err
	}
	previous := n.applied
	n.applied.Index, n.applied.Version = frame.ID, entry.Version()
	var err error
	switch entry.Type() {
	case protocol.EntryCommit:
		err = n.applyCommit(entry)
	case protocol.EntryMap:
		err = n.applyMap(entry)
	}
	if err != nil {
		n.applied = previous
	}
	return err
}

// checkLastEntry stops a node whose log has lost committed entries, which takes
// the loss of more than one log disk. Continuing would let replicas diverge.
func (n *Node) checkLastEntry(frame wire.Frame) error {
	var version kv.Version
	if frame.Kind == protocol.KindCheckpoint {
		checkpoint, err := protocol.DecodeCheckpoint(frame.Payload)
		if err != nil {
			return err
		}
		version = checkpoint.Version
	} else if entry := protocol.Entry(frame.Payload); !entry.IsEmpty() {
		version = entry.Version()
	}
	if frame.ID != n.applied.Index || version != n.applied.Version {
		return fmt.Errorf("the log has lost committed entries: it has version %d there, but this node applied version %d at entry %d",
			version, n.applied.Version, n.applied.Index)
	}
	return nil
}

func (n *Node) applyCommit(entry protocol.Entry) error {
	for body := entry.Body(); len(body) > 0; {
		block, rest, err := protocol.DecodeBlock(body)
		if err == nil && block.Encoding == protocol.EncodingReference {
			err = n.applyReference(block, entry.Version())
		} else if err == nil {
			err = n.applyBlock(block, entry.Version())
		}
		if err != nil {
			return err
		}
		body = rest
	}
	return nil
}

// applyBlock decompresses the block into the generation and indexes it there.
func (n *Node) applyBlock(block protocol.Block, version kv.Version) error {
	length, err := block.GetDecodedLength()
	if err != nil {
		return err
	}
	records := n.active.allocate(length)
	if err := block.Decompress(records); err != nil {
		return err
	}
	var buffer [mutationsPerLock]decodedMutation
	for len(records) > 0 {
		mutations := buffer[:0]
		for len(records) > 0 && len(mutations) < len(buffer) {
			var mutation kv.Mutation
			if mutation, records, err = protocol.DecodeMutation(records); err != nil {
				return err
			}
			mutations = append(mutations, decodedMutation{mutation, hashKey(mutation.Key), len(records)})
			n.load.observeWrite(mutation)
		}
		n.prefetcher.prefetchMutations(n.active, mutations)
		n.active.mutex.Lock()
		for index := range mutations {
			// A client with an older map also sends keys that have moved away.
			// They are never read, and expiry skips them.
			n.active.add(&mutations[index], version)
		}
		n.active.mutex.Unlock()
		mutationCount.Add(float64(len(mutations)))
	}
	return nil
}

func (n *Node) applyMap(entry protocol.Entry) error {
	clusterMap, err := protocol.DecodeClusterMap(entry.Body())
	if err != nil {
		return err
	}
	if !n.applied.HasShards {
		// The first shard is empty, so it needs no copy. The disk lock keeps this
		// change of Held apart from a batch in progress.
		n.diskMutex.Lock()
		defer n.diskMutex.Unlock()
	}
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	next := n.applied.assign(clusterMap, n.identity.Node, n.disk.Version)
	if !n.applied.HasShards {
		n.disk = &diskState{logState: n.disk.logState, Held: next.Assigned}
	}
	n.applied, n.assigned = next, next.Assigned
	n.publishReadable()
	return nil
}

// restartFromCheckpoint discards the node's data, because the log entries that
// would update it were truncated. The fetcher then copies the shards again.
func (n *Node) restartFromCheckpoint(payload []byte) error {
	checkpoint, err := protocol.DecodeCheckpoint(payload)
	if err != nil {
		return err
	}
	if len(n.applied.Assigned) > 0 {
		slog.Warn("storage node is behind the retained log and copies its shards again",
			"applied_index", n.applied.Index, "first_index", checkpoint.Index+1)
	}
	n.diskMutex.Lock()
	defer n.diskMutex.Unlock()
	n.raiseOldestVersion(checkpoint.Version + 1)
	state := logState{Index: checkpoint.Index, Version: checkpoint.Version}.assign(checkpoint.Map, n.identity.Node, 0)
	// The old data stays until a copy replaces it, except in ranges that are no longer assigned.
	keySpace := rangeSet{{Range: kv.Range{Begin: []byte{}, End: protocol.KeySpaceEnd}}}
	if err := n.writeToDisk(&diskState{logState: state}, func(writer *diskWriter) error {
		return writer.clearRanges(keySpace.subtract(state.Assigned))
	}); err != nil {
		return err
	}
	n.restartWindow()
	return nil
}

// publishApplied makes the applied entries readable.
func (n *Node) publishApplied() {
	n.appliedVersion.Store(int64(n.applied.Version))
	n.resumeReads()
}

// rotateGeneration starts a new generation if the active one is complete, and
// blocks while the window is above its memory bound.
func (n *Node) rotateGeneration(nextVersion kv.Version) error {
	sealed := n.active
	if nextVersion-sealed.startVersion < n.config.VersionWindow/generationCount &&
		sealed.byteCount < min(maxGenerationBytes, n.config.WindowBytes/4) && sealed.clears.markCount < maxGenerationMarkCount {
		return nil
	}
	n.publishApplied()
	sealed.end = n.applied
	n.active = newGeneration(n.applied.Version, sealed)
	n.stateMutex.Lock()
	generations := append(slices.Clone(*n.generations.Load()), n.active)
	n.generations.Store(&generations)
	n.stateMutex.Unlock()
	notify(n.sealSignal)
	for n.getSealedBytes() > n.config.WindowBytes || n.getExpiryBacklog() > maxExpiryBacklog {
		select {
		case <-n.expirySignal:
		case <-n.Context.Done():
			return n.Context.Err()
		}
	}
	return nil
}
