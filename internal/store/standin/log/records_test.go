package log

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/parvane/kvbridge/internal/store/standin/files"
	"github.com/parvane/kvbridge/internal/store/standin/protocol"
	"github.com/parvane/kvbridge/internal/store/standin/wal"
)

func TestReplayReplacesOverwrittenEntries(t *testing.T) {
	var loaded replay
	visit := func(recordType byte, term, index uint64, body []byte) error {
		header := encodeRecordHeader(recordType, term, index)
		return loaded.visitRecord(wal.Position{}, append(header[:], body...))
	}
	for index := range uint64(4) {
		require.NoError(t, visit(recordEntry, 2, 10+index, nil))
	}
	require.NoError(t, visit(recordVote, 3, 1, nil))
	require.NoError(t, visit(recordEntry, 3, 11, nil))
	require.Equal(t, []slot{{term: 2}, {term: 3}}, loaded.slots)
	require.Equal(t, raftpb.HardState{Term: 3, Vote: 1}, loaded.hardState)
	require.ErrorIs(t, visit(recordEntry, 3, 13, nil), files.ErrCorrupt)

	require.NoError(t, visit(recordSnapshot, 4, 10, protocol.EncodeJSON(protocol.Checkpoint{Index: 10, Term: 4, Map: &protocol.ClusterMap{}})))
	require.Empty(t, loaded.slots, "entries after a snapshot's index belong to a discarded history")
}

func FuzzVisitRecord(f *testing.F) {
	header := encodeRecordHeader(recordEntry, 1, 5)
	f.Add(header[:], header[:])
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var loaded replay
		if loaded.visitRecord(wal.Position{}, first) == nil && loaded.visitRecord(wal.Position{}, second) == nil {
			require.LessOrEqual(t, len(loaded.slots), 2)
		}
	})
}
