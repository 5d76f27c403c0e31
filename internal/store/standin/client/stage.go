package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wire"
)

const (
	// minStagedBytes is the block size below which three requests and syncs cost
	// more than the log's bandwidth is worth.
	minStagedBytes = 8 << 10
	// stagingTimeout is the wait after which a block goes through the log.
	stagingTimeout = 250 * time.Millisecond
)

// stagingCall is the request for one block to one node.
type stagingCall struct {
	blockIndex int
	nodeID     protocol.NodeID
	node       *storageNode
	// connection is nil once the node has replied.
	connection *wire.Client
	requestID  uint64
}

// stageBlocks sends the large blocks directly to their teams, and replaces each
// by a reference once every member has synced it. Any other block stays as it is
// and goes through the log, so a failure here costs only bandwidth.
func (db *DB) stageBlocks(ctx context.Context, current *routes, readVersion kv.Version, blocks []protocol.Block, buffer *[]byte) {
	var calls []stagingCall
	replies := make(chan wire.Reply, len(blocks)*len(protocol.Team{}))
	references := make([]protocol.Block, len(blocks))
	// missingCounts holds the acknowledgements that each block still needs.
	missingCounts := make([]int, len(blocks))
	for index, block := range blocks {
		teamCalls := prepareStagingCalls(current, index, block)
		if len(teamCalls) == 0 {
			continue
		}
		request := protocol.StageRequest{ClusterID: current.clusterMap.ClusterID, ReadVersion: readVersion, Block: block}
		_, _ = rand.Read(request.ID[:]) // It never fails.
		*buffer, references[index], missingCounts[index] = request.Append((*buffer)[:0]), request.GetReference(), len(teamCalls)
		for _, call := range teamCalls {
			var err error
			if call.requestID, err = call.connection.Start(protocol.KindStage, *buffer, replies, len(calls)); err == nil {
				call.connection.FlushAsync()
				calls = append(calls, call)
			}
		}
	}
	db.awaitStaging(ctx, calls, replies, func(blockIndex int) {
		if missingCounts[blockIndex]--; missingCounts[blockIndex] == 0 {
			blocks[blockIndex] = references[blockIndex]
		}
	})
}

// prepareStagingCalls returns nil unless the block is large and its whole team is connected.
func prepareStagingCalls(current *routes, blockIndex int, block protocol.Block) (calls []stagingCall) {
	if len(block.Data) < minStagedBytes {
		return nil
	}
	for _, id := range block.Team {
		if id == 0 {
			continue
		}
		node := current.nodesByID[id]
		if node == nil || node.isSuspect.Load() {
			return nil
		}
		calls = append(calls, stagingCall{blockIndex: blockIndex, nodeID: id, node: node, connection: node.stagingEndpoint.TryConnect()})
	}
	if slices.ContainsFunc(calls, func(call stagingCall) bool { return call.connection == nil }) {
		return nil
	}
	return calls
}

func (db *DB) awaitStaging(ctx context.Context, calls []stagingCall, replies <-chan wire.Reply, onSynced func(blockIndex int)) {
	timeout, cancel := context.WithTimeout(ctx, stagingTimeout)
	defer cancel()
	for pendingCount := len(calls); pendingCount > 0 && timeout.Err() == nil; pendingCount-- {
		select {
		case reply := <-replies:
			call := &calls[reply.Tag]
			call.connection = nil
			if reply.Err == nil && reply.Kind == protocol.StatusOK && bytes.Equal(reply.Payload, protocol.AppendNodeID(nil, call.nodeID)) {
				onSynced(call.blockIndex)
			}
		case <-timeout.Done():
		}
	}
	for _, call := range calls {
		if call.connection != nil {
			call.connection.Abandon(call.requestID)
			if ctx.Err() == nil {
				db.markSuspect(call.node)
			}
		}
	}
}
