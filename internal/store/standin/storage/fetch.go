package storage

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

const (
	fetchChunkBytes     = 2 << 20
	fetchTimeout        = 3 * time.Second
	fetchRetryInterval  = 100 * time.Millisecond
	copyWarningInterval = 10 * time.Second
	// pacedChunkInterval limits a copy that only balances to 10 MiB/s.
	pacedChunkInterval = 200 * time.Millisecond
	// maxFetchCount bounds the shards being copied at once. Further ones wait.
	maxFetchCount = 2
)

// runFetcher copies the assigned ranges that the node does not hold from other replicas.
func (n *Node) runFetcher() error {
	for {
		select {
		case <-n.fetchSignal:
		case <-n.Context.Done():
			return n.Context.Err()
		}
		var fetches errgroup.Group
		fetches.SetLimit(maxFetchCount)
		missing, clusterMap := n.getFetchable(), n.tracker.GetView().Map
		for index := 0; len(missing) > 0 && clusterMap != nil && index < len(clusterMap.Shards); index++ {
			for _, keys := range missing.clip(clusterMap.GetShardRange(index)) {
				fetches.Go(func() error { return n.fetchRange(keys.Range, clusterMap, index) })
			}
		}
		if err := fetches.Wait(); err != nil {
			return err
		}
		if len(missing) == 0 {
			n.copyFailureTime.Store(nil)
		} else if clock.Sleep(n.Context, fetchRetryInterval) == nil {
			notify(n.fetchSignal)
		}
	}
}

// getFetchable returns the missing ranges whose current assignment has reached
// Pebble. Before that, the window can still hold mutations of an earlier
// assignment, which would overwrite the copy.
func (n *Node) getFetchable() (fetchable rangeSet) {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	for _, keys := range n.assigned.subtract(*n.readable.Load()) {
		if keys.Version <= n.disk.Version {
			fetchable = append(fetchable, keys)
		}
	}
	return fetchable
}

// fetchRange tries each replica once. It returns only fatal errors.
func (n *Node) fetchRange(keys kv.Range, clusterMap *protocol.ClusterMap, shardIndex int) (err error) {
	for _, id := range orderSources(clusterMap.Shards[shardIndex]) {
		if id == n.identity.Node {
			continue
		}
		source := wire.NewEndpoint(n.config.Dial, clusterMap.FindNode(id).Address)
		for isCopied := true; isCopied && err == nil && !keys.IsEmpty(); {
			startTime := time.Now()
			isCopied, err = n.fetchChunk(source, &keys)
			if move := clusterMap.Shards[shardIndex].Move; isCopied && move.IsPaced && move.Target == n.identity.Node && !keys.IsEmpty() {
				_ = clock.Sleep(n.Context, pacedChunkInterval-time.Since(startTime))
			}
		}
		source.Close()
	}
	if keys.IsEmpty() {
		n.needsFlush.Store(true)
	}
	return err
}

// orderSources shuffles the replicas and puts last the one that a move replaces.
// In a repair that one is unreachable, and each request to it would cost a timeout.
func orderSources(shard protocol.Shard) []protocol.NodeID {
	ids := shard.Replicas[:]
	rand.Shuffle(len(ids), func(first, second int) { ids[first], ids[second] = ids[second], ids[first] })
	if index := slices.Index(ids, shard.Move.Source); index >= 0 {
		ids[index], ids[len(ids)-1] = ids[len(ids)-1], ids[index]
	}
	return ids
}

// fetchChunk copies a prefix of keys as of the applied version and removes it from keys.
func (n *Node) fetchChunk(source *wire.Endpoint, keys *kv.Range) (isCopied bool, err error) {
	// Following the log comes first: a copy competes with it for Pebble and for disk space.
	if !n.reads.isCurrent.Load() || n.getDiskSpace().IsBelow(protocol.DiskFullRatio) {
		return false, nil
	}
	version := kv.Version(n.appliedVersion.Load())
	result, readError := n.readChunk(source, *keys, version)
	if n.recordCopyResult(source.Address(), readError); readError != nil {
		return false, nil //nolint:nilerr // The caller tries another replica.
	}
	chunk := versionedRange{*keys, version}
	if result.More {
		chunk.End = kv.KeyAfter(result.Pairs[len(result.Pairs)-1].Key)
	}
	n.diskMutex.Lock()
	defer n.diskMutex.Unlock()
	state := *n.getDiskState()
	if state.Version > version || len(rangeSet{chunk}.subtract(n.getFetchable())) > 0 {
		return false, nil
	}
	state.Held = state.Held.overlay(rangeSet{chunk})
	keys.Begin = chunk.End
	return true, n.writeToDisk(&state, func(writer *diskWriter) error {
		err := writer.clearRange(chunk.Range)
		for index := 0; err == nil && index < len(result.Pairs); index++ {
			err = writer.set(result.Pairs[index].Key, result.Pairs[index].Value)
		}
		fetchedBytes.Add(float64(writer.batch.Len()))
		return err
	})
}

// recordCopyResult tracks for how long no chunk could be read, by which the log leader gives up a move.
func (n *Node) recordCopyResult(address string, err error) {
	if err == nil {
		n.copyFailureTime.Store(nil)
	} else if startTime := n.copyFailureTime.Load(); startTime == nil {
		n.copyFailureTime.Store(new(time.Now()))
	} else if time.Since(*startTime) >= fetchTimeout {
		n.copyWarning.Do(func() { slog.Warn("storage node cannot copy a shard", "source", address, "error", err) })
	}
}

func (n *Node) readChunk(source *wire.Endpoint, keys kv.Range, version kv.Version) (result kv.Result, err error) {
	ctx, cancel := context.WithTimeout(n.Context, fetchTimeout)
	defer cancel()
	query := kv.Query{Begin: keys.Begin, End: keys.End, ByteLimit: fetchChunkBytes}
	reply, err := source.Call(ctx, protocol.KindCopy, protocol.AppendQuery(protocol.AppendReadHeader(nil, n.identity.ClusterID, version), &query))
	if err == nil {
		err = protocol.GetReplyError(reply)
	}
	if err == nil {
		result, _, err = protocol.DecodeResult(reply.Payload, nil)
	}
	if err != nil {
		return result, err
	}
	isValid := !result.More
	if count := len(result.Pairs); count > 0 {
		isValid = keys.Contains(result.Pairs[0].Key) && bytes.Compare(result.Pairs[count-1].Key, keys.End) < 0
	}
	if !isValid {
		return result, protocol.ErrMalformed
	}
	return result, nil
}
