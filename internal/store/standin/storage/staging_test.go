package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
)

// The node restarts with a copy that is ahead of its log index, and replays the writes before it.
func TestMissingStagedBlockInvalidatesLaterCopy(t *testing.T) {
	node, key := newOfflineNode(t, newSmallConfig()), []byte("key")
	node.expireWindow()
	state := *node.getDiskState()
	copyVersion := node.applied.Version + 2
	state.Held = state.Held.replaceOldVersions(copyVersion, copyVersion)
	require.NoError(t, node.writeToDisk(&state, func(writer *diskWriter) error { return writer.set(key, []byte("staged")) }))

	node.commit(kv.Mutation{Key: key, Value: []byte("overwritten")})
	missing := protocol.StageRequest{Block: protocol.Block{Team: protocol.Team{1}}}
	require.Equal(t, copyVersion, node.applyEntry(protocol.AppendBlock(protocol.AppendEntryHeader(nil, protocol.EntryCommit), missing.GetReference())))
	for range 2 {
		result, status := node.read(node.applied.Version, kv.Query{Begin: key})
		require.Equal(t, protocol.StatusStaleMap, status, "read %q", result.Pairs)
		node.expireWindow()
	}
	require.Len(t, node.getFetchable(), 1)
}
