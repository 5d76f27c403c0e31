package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/parvane/kvbridge/internal/base/retry"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/discovery"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

// throttleBackoff paces the resending of a commit that the log has refused with kv.ErrThrottled.
var throttleBackoff = retry.Backoff{InitialDelay: 2 * time.Millisecond, MaxDelay: 50 * time.Millisecond}

// bulkCommitBytes is the encoded size above which a commit uses a bulk connection.
const bulkCommitBytes = 256 << 10

// commitEncoder holds the reusable buffers of one commit.
type commitEncoder struct {
	teams      []protocol.Team
	mutations  [][]byte
	compressed [][]byte
	blocks     []protocol.Block
	payload    []byte
}

var commitEncoders = sync.Pool{New: func() any { return new(commitEncoder) }}

// Commit implements kv.DB. It sends the request again only after a reply that
// proves that it was not applied.
func (db *DB) Commit(ctx context.Context, commit *kv.Commit) (kv.Version, error) {
	if err := errors.Join(db.checkOpen(ctx), db.config.Limits.ValidateCommit(commit)); err != nil {
		return 0, err
	}
	if commit.IsReadOnly() {
		return commit.ReadVersion, nil
	}
	encoder := commitEncoders.Get().(*commitEncoder)
	defer commitEncoders.Put(encoder)
	var encodedMap *protocol.ClusterMap
	for throttledCount := 0; ; {
		view, err := db.waitForShards(ctx)
		if err != nil {
			return 0, err
		}
		if encodedMap == nil || encodedMap.Epoch < view.Map.MinWriteEpoch {
			encodedMap = view.Map
			db.encodeCommit(ctx, encoder, view, commit)
		}
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		version, err := db.sendCommit(ctx, view.Leader.Endpoints[db.chooseConnection(commit.Priority, len(encoder.payload))], encoder.payload)
		switch {
		case errors.Is(err, protocol.ErrNotLeader), errors.Is(err, protocol.ErrStaleMap):
			db.waitForRetry(ctx, view)
		case errors.Is(err, kv.ErrThrottled):
			if throttleBackoff.Sleep(ctx, throttledCount) != nil {
				return 0, errors.Join(err, ctx.Err())
			}
			throttledCount++
		default:
			return version, err
		}
	}
}

func (db *DB) chooseConnection(priority kv.Priority, byteCount int) discovery.ConnectionIndex {
	switch {
	case priority == kv.PriorityBatch || byteCount > bulkCommitBytes:
		return discovery.FirstBulkConnection + discovery.ConnectionIndex(db.bulkCount.Add(1)%discovery.BulkConnectionCount)
	case priority == kv.PriorityImmediate:
		return discovery.ControlConnection
	}
	return discovery.DefaultConnection
}

// sendCommit reports a request that was never sent as protocol.ErrNotLeader.
func (db *DB) sendCommit(ctx context.Context, endpoint *wire.Endpoint, payload []byte) (kv.Version, error) {
	connection, err := endpoint.Connect(ctx)
	if err != nil {
		return 0, protocol.ErrNotLeader
	}
	reply, isSent, err := connection.Call(ctx, protocol.KindCommit, payload)
	if !isSent {
		return 0, protocol.ErrNotLeader
	} else if err != nil {
		return 0, fmt.Errorf("%w: %w", kv.ErrUnknownResult, err)
	}
	return db.decodeVersionReply(reply)
}

func (db *DB) decodeVersionReply(reply wire.Frame) (kv.Version, error) {
	if err := protocol.GetReplyError(reply); err != nil {
		return 0, err
	}
	version, err := protocol.DecodeVersion(reply.Payload)
	db.highestVersion.Raise(version)
	return version, err
}

func (db *DB) encodeCommit(ctx context.Context, encoder *commitEncoder, view *discovery.View, commit *kv.Commit) {
	encoder.buildBlocks(view.Map, commit)
	if view.PrefersStaging && commit.Priority != kv.PriorityImmediate {
		db.stageBlocks(ctx, db.getRoutes(view.Map), commit.ReadVersion, encoder.blocks, &encoder.payload)
	}
	encoder.payload = protocol.AppendCommitHeader(encoder.payload[:0], view.Map, commit)
	for _, block := range encoder.blocks {
		encoder.payload = protocol.AppendBlock(encoder.payload, block)
	}
}

// buildBlocks makes one block for each team that the commit touches.
func (e *commitEncoder) buildBlocks(clusterMap *protocol.ClusterMap, commit *kv.Commit) {
	e.teams = e.teams[:0]
	var shardKeys kv.Range
	var buffer *[]byte
	for _, mutation := range commit.Mutations {
		if mutation.Type == kv.ClearRange {
			e.addClearRange(clusterMap, kv.Range{Begin: mutation.Key, End: mutation.Value})
			buffer = nil
			continue
		}
		if buffer == nil || !shardKeys.Contains(mutation.Key) {
			index := clusterMap.FindShard(mutation.Key)
			shardKeys, buffer = clusterMap.GetShardRange(index), e.getBuffer(clusterMap.Shards[index].GetTeam())
		}
		*buffer = protocol.AppendMutation(*buffer, mutation)
	}
	e.blocks = e.blocks[:0]
	for index, team := range e.teams {
		e.blocks = append(e.blocks, protocol.CompressBlock(team, e.mutations[index], &e.compressed[index]))
	}
}

// addClearRange cuts the range at shard boundaries. Blocks then have disjoint
// keys, so their relative order does not matter.
func (e *commitEncoder) addClearRange(clusterMap *protocol.ClusterMap, keys kv.Range) {
	for index := clusterMap.FindShard(keys.Begin); index < len(clusterMap.Shards); index++ {
		part := protocol.IntersectRanges(keys, clusterMap.GetShardRange(index))
		if part.IsEmpty() {
			return
		}
		buffer := e.getBuffer(clusterMap.Shards[index].GetTeam())
		*buffer = protocol.AppendMutation(*buffer, kv.Mutation{Type: kv.ClearRange, Key: part.Begin, Value: part.End})
	}
}

// getBuffer returns the team's mutations. The pointer is valid until the next call.
func (e *commitEncoder) getBuffer(team protocol.Team) *[]byte {
	for index := range e.teams {
		if e.teams[index] == team {
			return &e.mutations[index]
		}
	}
	index := len(e.teams)
	if e.teams = append(e.teams, team); index == len(e.mutations) {
		e.mutations, e.compressed = append(e.mutations, nil), append(e.compressed, nil)
	}
	e.mutations[index] = e.mutations[index][:0]
	return &e.mutations[index]
}
